# `start` and `compare` miss the rows of a partitioned target

## Found by

An independent model tester (leads).

## Symptom

`start` accepted the target's own rows, and the cleanup deleted them.

## Cause

The source's description of the table, with `ONLY`, was sent to the target.

## Fix

Each side has its own description (`SideSchema`).

## Tests

`migration/start_misses_rows_of_partitioned_target`, `test_target_can_have_partitions_and_wider_types` in `tests/logical_replication/test_migrate.py`.
