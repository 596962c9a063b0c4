# A concurrent insert restarts one of two equal calls

## Found by

A developer, from the design of the previous fix.

## Symptom

A deduplicating `DELETE` with a `VOLATILE` function removed both copies of a key if another session inserted rows of their merchant between the calls.

## Cause

The second call read the new rows, exceeded the limit of a restart, and changed from the index to a table scan.

## Fix

Such a call never restarts. It selects its plan from the stored estimates before it starts. See [the decision](../decisions/stable-row-order.md#no-restarts).

## Cost

A call that reads half of its table through the only usable index keeps that index: 25 to 90 ms instead of 17 ms for 100,000 rows.

## Tests

`queries/concurrent_insert_restarts_one_of_equal_calls`.
