# A deferred unique check precedes an earlier trigger

## Found by

An independent model tester.

## Symptom

`COMMIT` fails with 23505, although a deferred trigger that was queued before the duplicate would remove it. PostgreSQL commits.

## Cause

Every write of a deferrable key queues a check, so that of the first row finds the duplicate. PostgreSQL queues one only for a row that conflicts
when it is written.

## Fix

At the end of its statement, a key whose lock is free and that has no duplicate passes, and gets no deferred event. The lock lasts until the end of the
transaction, so a concurrent writer waits for it, and a later write of the transaction has its own check.

## Failed attempts

A check at the time of the write was not built: the scan of a referential action omits the action's own writes, so it could miss a duplicate.

## Cost

The scan of a key moves from `COMMIT` to its statement, and a duplicate is scanned twice. On a loaded machine, 200,000 single insertions took 2.0 s (2.8 s before), and
8,000 equal keys 5.0 s (6.5 s), in one run each. If one statement writes both rows, the check still has the position of that statement, not of the second row.

## Tests

`writes/deferred_unique_check_precedes_earlier_trigger` and `writes/deferred_duplicate_of_checked_key_is_refused`.
