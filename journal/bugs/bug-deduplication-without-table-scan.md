# A deduplication from `unnest` or a loop deletes every copy

## Found by

An independent model tester (plans).

## Symptom

171 of 3,000 keys lost every row. Release 0.4.0 fails too.

## Cause

Only a table scan or a join counted as a source of repeated calls.

## Fix

So do a set-returning function, `VALUES`, a recursion and the body of a loop over a query. See [the row order of reopened subplans](../decisions/stable-row-order.md#functions).

## Cost

An order-dependent query with competing indexes is also planned at each iteration of such a loop.

## Tests

`queries/deduplication_without_table_scan_deletes_every_copy`.
