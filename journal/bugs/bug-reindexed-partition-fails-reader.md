# A read-only transaction fails after `REINDEX` of a partition

## Found by

An independent model tester (schema).

## Symptom

A transaction with an older snapshot gets 40001 when it reads the partitioned table by that index.

## Cause

The partition scan refuses an index that is newer than the snapshot. A plain table is planned again without it.

## Fix

The partitions' new indexes are hidden before the statement is planned, and the planner omits the table's index if that of a partition is hidden. That also fixes a transaction that reads after it has itself built the index of a partition.

## Failed attempts

None is recorded.

## Cost

Until that transaction ends, the index is unused in the other partitions too.
The first version copied the catalog once for each partition: 12.9 GB and 31 s with 2,000 of them. An independent model tester (plans) found it: `resources/new_partitioned_index_exhausts_memory_of_reader`.

## Tests

`transactions/read_only_transaction_fails_after_reindex_of_partition`, `ddl/own_partition_index_fails_repeatable_read`.
