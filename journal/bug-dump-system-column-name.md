# A dump loses a table of 0.1.0 with the name of a system column

## Found by

An independent model tester (upgrade).

## Symptom

The restore fails with 42701 at a column named `xmin` or `ctid`, and lacks the table.

## Cause

Release 0.1.0 accepted those names. Later releases refuse them in `CREATE TABLE`, as PostgreSQL does, but the upgrade keeps the column.

## Fix

None; the bug is open. Rename the column before the dump.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`upgrade/dump_loses_table_with_system_column_name`, marked `open`.
