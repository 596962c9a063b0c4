# A deduplicating `DELETE` through a set-returning or volatile function removes every copy

## Found by

An independent model tester (access).

## Symptom

About 2,400 of 10,000 keys lost every row with `RETURNS SETOF`, `RETURN QUERY`, a cursor, or a function of the default volatility.

## Cause

The first fix covered only `STABLE` functions that stop at their first row. Any other call still chose its plan by the history of earlier calls.

## Fix

Below a statement that calls a routine for each row, no earlier execution selects the plan of a query that depends on the order of its rows. See [the row order of reopened subplans](../decisions/stable-row-order.md#functions).

## Cost

Such a query with competing indexes is planned at every call. Queries by complete keys pay nothing.

## Tests

`queries/deduplication_by_set_function_deletes_every_copy`.
