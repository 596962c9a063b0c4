# ALTER TABLE refused dependent commands on a partitioned table

## Found by

An independent model tester (review of the schema fixes).

## Symptom

`DROP CONSTRAINT ..., ALTER ... DROP NOT NULL` failed (`schema/partitioned_table_refuses_combined_column_changes`). No release had this bug.

## Cause

The [fix for differing partitions](bug-column-change-skips-partitions.md) changed each partition before the earlier commands of the statement had
reached it.

## Fix

A command only removes a partition's difference from the original partitioned table. `UpdatePartitions` then applies the whole statement.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction, and `partition_column_changes.sql`.
