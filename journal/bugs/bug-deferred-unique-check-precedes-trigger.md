# A deferred unique check precedes an earlier trigger

## Found by

An independent model tester.

## Symptom

`COMMIT` fails with 23505, although a deferred trigger that was queued before the duplicate would remove it. PostgreSQL commits.

## Cause

Every write of a deferrable key queues a check, so that of the first row finds the duplicate. PostgreSQL queues one only for a row that conflicts
when it is written.

## Fix

None: the bug is open. The check of each write also detects concurrent writers, so it cannot simply be omitted.

## Failed attempts

None was made.

## Cost

None.

## Tests

`triggers/deferred_unique_check_precedes_earlier_trigger`, marked `open`.
