# A deduplicating `DELETE` loses rows with a row argument, or beside unrelated DDL

## Found by

An independent model tester (plans).

## Symptom

Over 2,100 of 10,000 keys lost every row if the function took the whole row, 5 and 5.00, or many dynamic texts, or if another session created a table.

## Cause

The recorded decisions were keyed by the bytes of the parameters and by the id of a plan, and both differ between calls that read the same rows.

## Fix

No earlier execution selects the plan of such a query, and nothing is recorded. See [the row order of reopened subplans](../decisions/stable-row-order.md#functions).

## Cost

See there.

## Tests

`queries/deduplication_by_row_function_deletes_every_copy`, `queries/deduplication_during_unrelated_ddl_deletes_every_copy`.
