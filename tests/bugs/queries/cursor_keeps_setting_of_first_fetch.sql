-- flags: open
-- planner/planner.cc, CacheInvariants: a stable expression without a column is computed once for a cursor, although SET can run between two fetches.
CREATE TABLE payments AS SELECT n AS id FROM generate_series(1, 2) n;
SET app.rate = 1;
BEGIN;
DECLARE amounts CURSOR FOR SELECT id * current_setting('app.rate')::int FROM payments;
FETCH 1 FROM amounts;
SET app.rate = 10;
FETCH 1 FROM amounts;
-- expected: FETCH 1 [('20',)]
