-- evaluator/evaluator.h, UsesCache: after SET, the projection above a sort uses the new value. PostgreSQL computes it before the sort.
CREATE TABLE payments AS SELECT n AS id, 100 AS amount FROM generate_series(1, 2) n;
SET app.rate = 1;
BEGIN;
DECLARE amounts CURSOR FOR SELECT amount * current_setting('app.rate')::int FROM payments ORDER BY id;
FETCH 1 FROM amounts;
SET app.rate = 2;
FETCH 1 FROM amounts;
-- expected: FETCH 1 [('100',)]
-- actual: FETCH 1 [('200',)]
