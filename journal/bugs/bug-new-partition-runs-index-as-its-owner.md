# An administrator's new partition ran the functions of an existing index as that administrator

## Found by

The fix of a bug that an independent model tester (subscriptions) had found.

## Symptom

A role had a function index on its partitioned table. After a superuser had created or attached a partition, writes and rebuilds ran that function as the superuser.

## Cause

The functions of an index ran as the owner of the partition. [Requiring its ownership](bug-partitioned-index-runs-as-owner-of-partition.md) covers only the other order of the statements.

## Fix

The new partition gets the owner of the partitioned table. The first fix ran its indexes as that role instead, and failed; see [the decision](../decisions/index-roles.md).

## Cost

`ATTACH PARTITION` of a more privileged role's table needs `OWNER TO` first.

## Tests

`new_partition_runs_index_as_its_owner.py`.
