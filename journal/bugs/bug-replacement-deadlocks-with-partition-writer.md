# Replacing an indexed function deadlocks with the writer of a partition

## Found by

An independent model tester (schema).

## Symptom

The deadlock needs a transaction that uses a partition and then its parent. Release 0.2.0 has none.

## Cause

`LockTableAfterParent` holds the parent's lock while it waits for the partition.

## Fix

None; the bug is open.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`schema/replacement_deadlocks_with_partition_writer`, marked `open`.
