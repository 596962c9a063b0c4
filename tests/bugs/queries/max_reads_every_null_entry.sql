-- planner/access_path.cc derives no key range from IS NOT NULL, so max() and a descending scan read every NULL entry.
CREATE TABLE payments (id int PRIMARY KEY, account_id int, refund_id int, fee int);
INSERT INTO payments SELECT n, n % 3, CASE WHEN n % 100 = 0 THEN n END, CASE WHEN n % 100 = 0 THEN -n END FROM generate_series(1, 30000) n;
CREATE INDEX ON payments (refund_id);
CREATE UNIQUE INDEX ON payments (account_id, fee NULLS FIRST);
ANALYZE;
CREATE FUNCTION count_read_rows(query text) RETURNS int LANGUAGE plpgsql AS $$ DECLARE line text; row_count int; BEGIN FOR line IN EXECUTE 'EXPLAIN ANALYZE ' || query LOOP row_count := greatest(row_count, substring(line, 'rows=(\d+) loops')::int, substring(line, 'Removed by Filter: (\d+)')::int); END LOOP; RETURN row_count; END $$;
SELECT max(refund_id) FROM payments;
-- expected: SELECT 1 [('30000',)]
SELECT count_read_rows('SELECT max(refund_id) FROM payments') <= 2;
-- expected: SELECT 1 [('t',)]
SELECT min(refund_id), max(refund_id) FROM payments;
-- expected: SELECT 1 [('100', '30000')]
SELECT count_read_rows('SELECT min(refund_id), max(refund_id) FROM payments') <= 2;
-- expected: SELECT 1 [('t',)]
SELECT min(fee) FROM payments WHERE account_id = 1;
-- expected: SELECT 1 [('-29800',)]
SELECT count_read_rows('SELECT min(fee) FROM payments WHERE account_id = 1') <= 2;
-- expected: SELECT 1 [('t',)]
SELECT id FROM payments WHERE refund_id IS NOT NULL ORDER BY refund_id DESC LIMIT 2;
-- expected: SELECT 2 [('29900',), ('30000',)]
SELECT count_read_rows('SELECT id FROM payments WHERE refund_id IS NOT NULL ORDER BY refund_id DESC LIMIT 2') <= 2;
-- expected: SELECT 1 [('t',)]
SELECT max(refund_id) FROM payments WHERE id < 100;
-- expected: SELECT 1 [(None,)]
SELECT count(*) FROM payments WHERE account_id IN (0, 1) AND fee IS NOT NULL;
-- expected: SELECT 1 [('200',)]
SELECT count(p.id) FROM generate_series(0, 3) n LEFT JOIN payments p ON account_id = n AND fee IS NOT NULL;
-- expected: SELECT 1 [('300',)]
SELECT refund_id FROM payments WHERE refund_id IS NOT NULL ORDER BY refund_id DESC NULLS LAST LIMIT 1;
-- expected: SELECT 1 [('30000',)]
