# The third writer of a deferrable key causes 23505

## Found by

A model that read the manual and the journal.

## Symptom

The first of three writers rolls back, and the third commits before the check of the second. One gets 23505 where PostgreSQL gives 40P01. The key stays unique.

## Cause

[Only the first writer holds the lock of the key](schema-reading.md#the-order-of-writers-of-a-deferrable-key), so the third finds it free.

## Fix

None; the bug is open. The 23505 reports a real, committed duplicate. A lock for every writer would only replace it with a deadlock.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`recorded/third_writer_of_deferrable_key_fails`, marked `open`.
