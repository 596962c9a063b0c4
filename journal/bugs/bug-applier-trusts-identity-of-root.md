# A replicated delete removed another row, and an update erased a value

## Found by

Independent model testers (leads and migration).

## Symptom

The root of a PostgreSQL table had `REPLICA IDENTITY FULL`, and its partitions had keys. A delete of (1, 'eu') removed (1, 'us'), and a key update set an unchanged TOAST value to NULL.

## Cause

PostgreSQL describes the root's identity, but sends the partition's, with NULL in the other columns. The applier took those for values.

## Fix

PostgreSQL also describes each partition before its first change. The applier uses only the columns that all those identities have, and needs a local unique key among them; otherwise it stops with 55000. An omitted value is never filled with NULL. Comparing the partition column of the found row was not enough: (1, NULL, NULL) can be a real row of the default partition.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`test_old_row_with_only_the_key_of_its_partition`, `test_key_update_in_a_partition_keeps_an_omitted_value`. `tallydb migrate` now refuses the tables of the two original reproductions.
