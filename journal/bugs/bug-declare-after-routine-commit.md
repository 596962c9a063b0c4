# DECLARE failed after a routine's COMMIT

## Found by

An independent model tester (clients).

## Symptom

XX000: `clients/declare_after_commit_in_routine_fails_with_internal_error`.

## Cause

A new cursor fixed the snapshot of the outer `CALL` or `DO`, whose scope had ended with the first transaction.

## Fix

`ActiveStatement` records the end of its scope, which then needs no snapshot.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction, and `session_state.sql`.
