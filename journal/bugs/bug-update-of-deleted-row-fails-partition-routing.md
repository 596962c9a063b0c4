# An update of a deleted row fails its partition routing

## Found by

An independent model tester (transactions).

## Symptom

Above READ COMMITTED it failed with 23514 instead of 40001, so the client did not retry.

## Cause

The snapshot had a row that was deleted before `ATTACH PARTITION`, and the update routed it before its lock.

## Fix

A candidate without a partition must have been changed since the snapshot, and fails with 40001.

## Cost

One more search of the bounds for each row above READ COMMITTED.

## Tests

`writes/update_of_deleted_row_fails_partition_routing`.
