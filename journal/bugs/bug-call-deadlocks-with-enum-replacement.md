# A function call deadlocked with the replacement of an enum

## Found by

An independent model tester (differences from release 0.2.0).

## Symptom

A call of a function with an enum parameter waited for an uncommitted `ALTER TYPE ... RENAME TO`. If that migration needed a table of the calling transaction, one failed with 40P01. PostgreSQL 15 and release 0.2.0 run both.

## Cause

`LockPlanTables` waited for the lock of each type in `routine_type_ids`, also if its holder changed no label or field.

## Fix

For an enum or a stand-alone composite type, the call waits for a separate lock, `GetTypeMembersLockId`. Only `RENAME VALUE` and a change of fields
take it, so `RENAME TO`, `SET SCHEMA` and `DROP TYPE` delay no call. The locks between DDL statements are unchanged.

## Failed attempts

None.

## Cost

A call still waits for, and can deadlock with, a renamed label or a changed field. For the row type of a relation it waits for every `ACCESS EXCLUSIVE`
lock: otherwise the routine would wait for that relation itself, and then fail with 0A000 if the holder had changed a column.

## Tests

`releases/call_deadlocks_with_enum_replacement`, and `test_call_does_not_wait_for_type_replacement` in `tests/isolation/test_type_changes.py`.
Its `call_after_*` cases check the remaining waits, and also pass without the fix.
