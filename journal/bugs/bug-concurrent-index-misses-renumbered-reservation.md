# A concurrent index misses a prepared escrow update

## Found by

An independent model tester (schema).

## Symptom

On a partition with other dropped columns than its table, the valid index kept the old value of a row after `COMMIT PREPARED`, and admitted a duplicate.

## Cause

A reservation names a position in the stored row, in a member that was called `column_index`. The index build took it for a column index.

## Fix

The member has the type `StoredPosition`, so the compiler rejects that use. The other readers of stored rows were checked: only `HasShortRow` ignores the layout, and it runs only in a format without layouts.

## Cost

None; the encoding is unchanged.

## Tests

`ddl/concurrent_index_misses_prepared_reservation`.
