-- planner/planner.cc, CacheInvariants: a stable expression without a column is computed once for a cursor, although SET can run between two fetches.
CREATE TABLE payments AS SELECT n AS id FROM generate_series(1, 2) n;
SET app.rate = 1;
BEGIN;
DECLARE amounts CURSOR FOR SELECT id * current_setting('app.rate')::int FROM payments;
FETCH 1 FROM amounts;
SET app.rate = 10;
FETCH 1 FROM amounts;
-- expected: FETCH 1 [('20',)]
INSERT INTO payments VALUES (3);
-- A filter, a searched array and a correlated subquery use the new value.
SET app.rate = 1;
DECLARE c CURSOR FOR SELECT id FROM payments WHERE id <= current_setting('app.rate')::int;
FETCH 1 FROM c;
-- expected: FETCH 1 [('1',)]
SET app.rate = 2;
FETCH ALL FROM c;
-- expected: FETCH 1 [('2',)]
CLOSE c;
SET app.rate = 1;
DECLARE c CURSOR FOR SELECT id FROM payments WHERE id::text = ANY (string_to_array(current_setting('app.rate') || repeat(',unused', 20), ','));
FETCH 1 FROM c;
-- expected: FETCH 1 [('1',)]
SET app.rate = 2;
FETCH ALL FROM c;
-- expected: FETCH 1 [('2',)]
CLOSE c;
SET app.rate = 1;
DECLARE c CURSOR FOR SELECT (SELECT count(*) FROM payments q WHERE q.id = p.id AND current_setting('app.rate') = '1') FROM payments p;
FETCH 1 FROM c;
-- expected: FETCH 1 [('1',)]
SET app.rate = 2;
FETCH ALL FROM c;
-- expected: FETCH 2 [('0',), ('0',)]
CLOSE c;
-- So does an output above the sort of a subquery.
SET app.rate = 1;
DECLARE c CURSOR FOR SELECT id * current_setting('app.rate')::int FROM (SELECT id FROM payments ORDER BY id OFFSET 0) p;
FETCH 1 FROM c;
-- expected: FETCH 1 [('1',)]
SET app.rate = 2;
FETCH ALL FROM c;
-- expected: FETCH 2 [('4',), ('6',)]
CLOSE c;
-- A one-time filter and the outputs of a sorted query keep the first value.
SET app.rate = 1;
DECLARE c CURSOR FOR SELECT id FROM payments WHERE starts_with(current_setting('app.rate'), '1');
FETCH 1 FROM c;
-- expected: FETCH 1 [('1',)]
SET app.rate = 2;
FETCH ALL FROM c;
-- expected: FETCH 2 [('2',), ('3',)]
CLOSE c;
SET app.rate = 1;
DECLARE c CURSOR FOR SELECT current_setting('app.rate') FROM payments ORDER BY id;
FETCH 1 FROM c;
-- expected: FETCH 1 [('1',)]
SET app.rate = 2;
FETCH ALL FROM c;
-- expected: FETCH 2 [('1',), ('1',)]
CLOSE c;
-- The condition of a policy is tested for each row.
CLOSE amounts;
ALTER TABLE payments ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY rate ON payments USING (id > 0 AND current_setting('app.rate') = '1' AND 1 + 1 = 2);
GRANT SELECT ON payments TO PUBLIC;
DO $$ BEGIN IF current_setting('is_superuser')::bool THEN CREATE ROLE clerk; SET ROLE clerk; END IF; END $$;
SET app.rate = 1;
DECLARE c CURSOR FOR SELECT id FROM payments;
FETCH 1 FROM c;
-- expected: FETCH 1 [('1',)]
SET app.rate = 2;
FETCH ALL FROM c;
-- expected: FETCH 0
CLOSE c;
