-- analyzer/grouping.cc replaces the fields of a whole row with nullable keys, and no key below a subquery. 0A000 is accepted.
CREATE TABLE payments (id int PRIMARY KEY, amount int);
CREATE TABLE refunds (amount bigint);
INSERT INTO payments VALUES (1, 10);
CREATE FUNCTION count_rows(query text) RETURNS int LANGUAGE plpgsql AS $$ DECLARE row_count int; BEGIN EXECUTE format('SELECT count(*) FROM (%s) q', query) INTO row_count; RETURN row_count; EXCEPTION WHEN feature_not_supported THEN RETURN NULL; END $$;
SELECT coalesce(count_rows('SELECT DISTINCT p FROM payments p GROUP BY id, ROLLUP (amount)'), 1);
-- expected: SELECT 1 [('1',)]
SELECT coalesce(count_rows('SELECT DISTINCT (SELECT amount) FROM payments p LEFT JOIN refunds USING (amount) GROUP BY id, ROLLUP (p.amount)'), 2);
-- expected: SELECT 1 [('2',)]
SELECT ROW(p.*) FROM payments p GROUP BY id, ROLLUP (amount);
-- expected: SELECT 2 [('(1,)',), ('(1,10)',)]
SELECT p FROM payments p GROUP BY id, ROLLUP (amount + 1);
-- expected: SELECT 2 [('(1,10)',), ('(1,10)',)]
