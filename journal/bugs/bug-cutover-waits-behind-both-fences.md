# A cutover waits while both sides are fenced

## Found by

An independent model tester (migration).

## Symptom

A transaction in another database of the target left both sides without writes, whatever `--timeout`.

## Cause

The reverse slot was created after the point of no return.

## Fix

A temporary slot tests the target before the fence, and the real one precedes the commit point, under `--timeout`.

## Tests

`migration/other_database_blocks_both_sides_in_cutover`, `test_interrupted_cutover_can_be_canceled` in `tests/logical_replication/test_migrate.py`.
