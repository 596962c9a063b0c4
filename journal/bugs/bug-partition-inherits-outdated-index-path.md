# A new partition inherits an outdated search path for its index

## Found by

An independent model tester (review of the fixes to stored definitions).

## Symptom

After a function was replaced, a lookup missed rows, and `ATTACH PARTITION` failed with 55000 (`schema/new_partition_inherits_outdated_index_path`). No release had this bug.

## Cause

`REINDEX` records a new path only for a partition, but a new partition copied that of the partitioned index.

## Fix

Recorded and inferred paths are deleted, and a rebuild uses the path of its session ([bug-recorded-index-path-regressions.md](bug-recorded-index-path-regressions.md)).

## Failed attempts

Copying the path that all partitions share still recorded a wrong one for a restored table.

## Cost

None.

## Tests

The reproductions under Symptom.
