# A statement uses a rebuilt index of a partition with the previous function

## Found by

An independent model tester (review of the index rebuilds).

## Symptom

DML on a partitioned table, concurrent with the replacement of an indexed SQL function, committed a duplicate, missed a row or failed with XX002
(`schema/waiting_partition_write_uses_replaced_function`). No release had this bug.

## Cause

A plan keeps the bodies of its inlinable SQL functions, but locks a partition only during execution, and then uses its newest indexes. Search paths played no part.

## Fix

The rebuild locks the parent before the partition, so it waits for running statements, and later ones plan again. A partition or index can also be added during a statement:
`LockPartition` gives 40001 if an index on a function and the body of any SQL function are both newer than the plan.

## Failed attempts

None.

## Cost

The rebuild of one partition's index blocks the parent. The 40001 does not check that the index calls the replaced function. Speed was not measured.

## Tests

The reproduction, and `test_write_refuses_partition_attached_after_replacement` in `test_index_callees.py`.
