# A new partition inherits an outdated search path for its index

## Found by

An independent model tester (review of the fixes to stored definitions).

## Symptom

After a function was replaced, a lookup missed rows, and `ATTACH PARTITION` failed with 55000 (`schema/new_partition_inherits_outdated_index_path`). No release had this bug.

## Cause

`REINDEX` records a new path only for a partition, but a new partition copied that of the partitioned index.

## Fix

It copies the path that all existing partitions share, if there is one.

## Failed attempts

None. Updating the parent in `REINDEX` was rejected, because it would lock the parent after the partition.

## Cost

A scan of the catalog's tables for each inherited index that calls a function; not measured. If all partitions are dropped, the original path applies again.

## Tests

The reproduction.
