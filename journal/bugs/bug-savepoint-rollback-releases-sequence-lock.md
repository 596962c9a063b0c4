# A savepoint rollback releases the lock of `nextval`

## Found by

It was a known issue without a test; a comparison with PostgreSQL 15 reproduced it.

## Symptom

After the rollback, another session can restart a sequence between two `nextval` calls of one transaction.

## Cause

The rollback released every later table lock. PostgreSQL gives the lock of a sequence function to the top-level transaction.

## Fix

`OpenSequence` marks its lock, and `TableLocks::RollbackToSavepoint` keeps it.

## Failed attempts

None.

## Cost

DDL on the sequence waits until that transaction ends.

## Tests

`record/savepoint_rollback_releases_sequence_lock`.
