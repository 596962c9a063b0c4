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

None; the bug is open.

## Failed attempts

Commit 3f9c523f locked only the labels (`GetTypeMembersLockId`) if the routine already used the enum. An independent model tester (locks) showed a new deadlock: `RENAME VALUE` and `DROP TYPE ... CASCADE`
then hold the type while they wait for the labels, so the next DDL that uses the type in the first transaction closes a cycle. Release 0.4.0 has no such deadlock, so the commit was reverted.
Both statements could lock the labels before the type, but there was no time to test that order against their other users.

## Cost

None.

## Tests

`ddl/type_rename_waits_for_new_default` (open), and `ddl/new_default_deadlocks_with_label_rename` for the failed attempt.
