# The rename of a type waits for a new parameter default

## Found by

An independent model tester (differences from release 0.2.0).

## Symptom

`ALTER TYPE ... RENAME TO` waits for an uncommitted replacement of a function that gives a parameter of that type a default, and can deadlock with it.
It does not wait in PostgreSQL 15 or release 0.2.0.

## Cause

A changed default [counts as a new use of its types](bug-renamed-label-is-stored.md), so `LockNewDependencies` locks them against `RENAME VALUE`.
`RENAME TO` requests the same exclusive lock.

## Fix

If the routine already uses the enum, a new default locks only its labels (`GetTypeMembersLockId`), as a call does. `RENAME VALUE` takes that lock before it lists the defaults, and `RENAME TO` does not take it.
Other types, and a new use of an enum, keep the lock on the type.

## Failed attempts

None.

## Cost

None.

## Tests

`ddl/type_rename_waits_for_new_default`.
