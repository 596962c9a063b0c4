# A concurrent insert changes the plan between equal calls of a function

## Found by

A developer, from the design of the previous fix.

## Symptom

A deduplicating `DELETE` removed both copies of a key if another session inserted unrelated rows between the two calls.

## Cause

Each call was planned from new estimates. The engine's size of a range includes rows that are newer than the snapshot, and a `VOLATILE` function also probed a new snapshot.

## Fix

The outermost statement stores the first result of each measurement. See [stored estimates](../decisions/stable-row-order.md#stored-estimates), which also has the rejected options and what remains.

## Cost

One probe for each call, and about 32 bytes of work memory for each small range. Small queries are 2 to 50 times faster than with the previous fix.

## Tests

`queries/deduplication_during_concurrent_inserts_deletes_every_copy`. All four cases fail without the fix. `queries/import_loop_keeps_plan_of_empty_table` shows that the estimates follow the writes of a loop.
