# Two reads through a view needed no privilege

## Found by

An independent model tester (access).

## Symptom

A materialized view over a `security_invoker` view read any table: `access/materialized_view_skips_invoker_privileges`. `INSERT ...
RETURNING` read a computed column of a view without `SELECT`: `access/view_write_reveals_protected_values`.

## Cause

Locking a plan's tables and checking its privileges were two calls, and one caller omitted the second. A write counted as a read only if it
used a column of the base table.

## Fix

`LockTables` and `LockPlanTables`, which precede every execution, check the privileges themselves, and `CheckTablePrivileges` is private.
`COPY FROM` uses the same path. The use of a computed column counts as a read.

## Failed attempts

None.

## Cost

None expected; not measured.

## Tests

`tallydb_owner_privileges.sql`, and the two reproductions.
