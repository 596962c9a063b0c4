# DDL rereads completed deferred checks

## Found by

An independent model tester (review of the access and lock fixes).

## Symptom

20,000 insertions of a deferred key, each followed by `DROP TABLE IF EXISTS`, took 8.0 s in place of 0.43 s (`access/ddl_rereads_completed_deferred_checks`).

## Cause

After a savepoint, the queue is never cleared, and each run read it from its first event. [The checks before DDL](bug-deferred-key-refuses-ddl.md) create one.

## Fix

A pending range stores the position of its first event, and a run starts at the earliest one of the selected handlers.

## Failed attempts

None. Clearing the queue was rejected, because `RestrictedOperation` requires that the event count does not decrease.

## Cost

24 bytes for each pending handler. Speed not measured.

## Tests

The reproduction. The tester's version compared durations; this one counts the bytes read from the spilled queue.
