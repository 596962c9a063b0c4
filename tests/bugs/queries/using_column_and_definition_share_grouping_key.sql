-- analyzer/grouping.cc ExpandMergedColumnsOfGrouping makes two distinct keys equal.
CREATE TABLE payments AS SELECT 10 AS amount;
CREATE TABLE refunds AS SELECT 10 AS amount;
CREATE FUNCTION count_rows(query text) RETURNS int LANGUAGE plpgsql AS $$ DECLARE row_count int; BEGIN EXECUTE format('SELECT count(*) FROM (%s) q', query) INTO row_count; RETURN row_count; EXCEPTION WHEN feature_not_supported THEN RETURN NULL; END $$;
-- 0A000 is accepted.
SELECT coalesce(count_rows('SELECT 1 FROM payments p FULL JOIN refunds r USING (amount) GROUP BY GROUPING SETS (amount, coalesce(p.amount, r.amount)) HAVING grouping(amount) = 0'), 1);
-- expected: SELECT 1 [('1',)]
-- actual: SELECT 1 [('2',)]
