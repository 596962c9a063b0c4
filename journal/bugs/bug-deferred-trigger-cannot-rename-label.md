# A deferred trigger cannot rename a label of its table's enum

## Found by

An independent model tester (dumps and migrations).

## Symptom

`ALTER TYPE ... RENAME VALUE` in a deferred trigger fails with 55006 if the trigger's table has a column of that type. PostgreSQL 15 and
release 0.2.0 commit.

## Cause

Since the fix in `bug-deferred-trigger-truncates-own-table.md`, a running event counts as pending, so `OpenTableGuard` in
`src/sql/session/schema_command.cc` refuses the change of that table.

## Fix

None: the bug is open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`triggers/deferred_trigger_cannot_rename_label`, marked `open`.
