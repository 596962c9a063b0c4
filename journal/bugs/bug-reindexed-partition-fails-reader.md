# A read-only transaction fails after `REINDEX` of a partition

## Found by

An independent model tester (schema).

## Symptom

A transaction with an older snapshot gets 40001 when it reads the partitioned table by that index.

## Cause

The partition scan refuses an index that is newer than the snapshot. A plain table is planned again without it.

## Fix

None; the bug is open.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`schema/read_only_transaction_fails_after_reindex_of_partition`, marked `open`.
