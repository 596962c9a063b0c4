# An administrator's new partition ran the functions of an existing index as that administrator

## Found by

The fix of a bug that an independent model tester (subscriptions) had found.

## Symptom

A role had a function index on its partitioned table. After a superuser had created or attached a partition, writes and rebuilds ran that function as the superuser.

## Cause

The functions of an index ran as the owner of the partition. [Requiring its ownership](bug-partitioned-index-runs-as-owner-of-partition.md) covers only the other order of the statements.

## Fix

If the owner of a partition has the privileges of the partitioned table's owner, its indexes run as the latter. That holds for the partition's own indexes too, because the copy that a rebuild makes is not marked as inherited.
The first version missed builds, whose copy of the table had no parent. Refusing the new partition was rejected: it would stop maintenance jobs.
Between unrelated roles, the partition's owner remains the role, because the binding trusts its objects. A detached partition runs its indexes as its own owner.

## Cost

Not measured: one catalog lookup for each evaluation of a function index in a partition. A function that needs the privileges of the partition's owner now fails.

## Tests

`new_partition_runs_index_as_its_owner.py`.
