# The recheck of a changed row keeps the result of a SQL function

## Found by

An independent model tester (query results).

## Symptom

After a lock wait, `FROM accounts, get_available(balance) FOR UPDATE` returned the new balance with the result for the old one. Release 0.2.0 has this bug too.

## Cause

PostgreSQL inlines a set-returning SQL function, so its recheck computes the row again. TallyDB does not inline it.

## Fix

The recheck fails with 40001 if a column that such a call reads has changed.

## Failed attempts

None was built. Running the function again would not identify the row that had matched.

## Cost

That 40001 can occur at READ COMMITTED, also where PostgreSQL keeps the row because the body has an aggregate.

## Tests

`schema/recheck_keeps_row_of_lateral_sql_function`.
