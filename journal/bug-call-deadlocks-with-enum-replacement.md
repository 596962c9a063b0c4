# A function call deadlocks with the replacement of an enum

## Found by

An independent model tester (differences from release 0.2.0).

## Symptom

A call of a function with an enum parameter waits for an uncommitted `ALTER TYPE ... RENAME TO`. If that migration needs a table of the calling transaction, one fails with 40P01. PostgreSQL 15 and release 0.2.0 run both.

## Cause

`LockPlanTables` waits for the lock of each type in `routine_type_ids`, also if its holder changes no label or field.

## Fix

None; the bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`releases/call_deadlocks_with_enum_replacement`.
