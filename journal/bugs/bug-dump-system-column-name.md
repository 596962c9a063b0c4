# A dump loses a table of 0.1.0 with the name of a system column

## Found by

An independent model tester (upgrade).

## Symptom

The restore fails with 42701 at a column named `xmin` or `ctid`, and lacks the table.

## Cause

Release 0.1.0 accepted those names. Later releases refuse them in `CREATE TABLE`, as PostgreSQL does, but the upgrade keeps the column.

## Fix

A column definition accepts those names while `check_function_bodies` is off, which every script of `pg_dump` sets.

## Failed attempts

None.

## Cost

Any session with that setting can create such a column, where PostgreSQL gives 42701.

## Tests

`upgrade/dump_loses_table_with_system_column_name`.
