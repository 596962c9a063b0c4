# pg_restore --clean could not drop the key of a partitioned table

## Found by

An independent model tester (clients).

## Symptom

`ALTER TABLE ONLY parent DROP CONSTRAINT key` failed with 42P16.

## Cause

`ONLY` refused every change that the partitions must follow. PostgreSQL refuses the drop only of a check.

## Fix

With `ONLY`, dropping a primary key, a unique constraint or a foreign key drops those of the partitions too.

## Failed attempts

None.

## Cost

None.

## Tests

`dumps/clean_restore_cannot_drop_partitioned_key`, `partitions.sql`.
