# SERIALIZABLE missed a row in a new partition

## Found by

Two independent model testers (transactions, schema).

## Symptom

A double spend: `transactions/serializable_write_skew_through_new_partition`, `schema/serializable_write_skew_in_new_partition`. Attached
partitions and prepared readers had it too.

## Cause

A scan recorded reads only in the partitions that existed.

## Fix

A scan whose range is not covered by partition bounds records a read of every other partition id, in the partitioned table's empty keyspace.
A serializable write or `ATTACH` records its partition's id there. Prepare records store these keys like any other.

## Failed attempts

The first fix named a partition only by its id, and relied on table locks where the range had no gap. A model tester of that fix showed
`lockcheck/serializable_write_skew_in_reattached_partition`. So the key also has a hash of the bounds, and after a savepoint every scan records.

Treating the DDL itself as a write would make the creation of a partition fail beside any prepared reader.

## Cost

Such a scan adds one range for each partition to its read set. A transaction whose set has grown to whole keyspaces conflicts across the
partitions of a table. A prepare of an earlier release lacks these keys. Speed: not measured.

## Tests

The reproductions, and `tests/isolation/test_locking_reads.py`.
