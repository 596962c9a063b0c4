# A cutover accepts a narrower column

## Found by

An independent model tester (leads).

## Symptom

With `numeric(18,4)` on the source and `numeric(18,2)` on the target, the cutover exited with 0, and 1.2345 had become 1.23.

## Cause

Only the names of the columns were compared.

## Fix

`start` and `cutover` compare the types, with those behind domains, enums and composite types. That alone misses a target that is widened after it has rounded, so the record has a version of each table (types, storage and partitions), and the cutover compares the rows of a table whose version has changed.

## Cost

A cutover after a `TRUNCATE` or a rewrite reads that table on both sides.

## Tests

`migration/cutover_accepts_other_column_type`, `test_cutover_compares_a_table_after_ddl` in `tests/logical_replication/test_migrate.py`.
