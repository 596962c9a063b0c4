# A waiting applier kept the locks of earlier transactions

## Found by

An independent model tester (transactions).

## Symptom

Behind one prepared row, the rows of up to 512 KiB of complete source transactions stayed locked and old.

## Cause

A batch is one transaction, and had no lock timeout.

## Fix

Once a batch has a complete transaction, a lock wait ends after 0.5 s. The next attempt commits what precedes the blocked transaction, and then waits. That costs a reconnection; a savepoint would need the blocked transaction's messages, which have no size limit.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`applier_locks_earlier_commits_behind_prepare.py`.
