# The recheck of a changed row omits a subquery that PostgreSQL repeats

## Found by

An independent model tester (query results).

## Symptom

After a lock wait at READ COMMITTED, a debit with the guard `false OR NOT EXISTS (...)` overdrew the account. The same happened if the subquery had a `WITH` clause,
or belonged to an outer join that the planner made inner. A folded `EXISTS` or `IN` skipped a row instead. Release 0.2.0 has these bugs too.

## Cause

PostgreSQL repeats every subquery that it has not converted to a join, and converts by the written form. The planner decided after it had folded constants and reduced joins.

## Fix

`MarkJoinableSubqueries` decides before those rewrites. An `EXISTS` with a `WITH` clause or a stable `LIMIT` is repeated too.

## Failed attempts

None.

## Cost

A locking statement no longer drives index lookups from such an `IN` subquery. Not measured.

## Tests

`querycheck/recheck_omits_not_exists_*` and `querycheck/recheck_skips_row_of_folded_in_subquery`.
