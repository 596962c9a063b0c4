# `compare` reports a truncated table as different

## Found by

The generator of migrations.

## Symptom

In one of 36 runs, it printed 0 rows for the publisher and 96 for the subscriber, although the sides were equal.

## Cause

PostgreSQL's `TRUNCATE` is visible to older snapshots.

## Fix

Like the initial copy, the comparison checks the table's storage first, and fails with 40001.

## Tests

`test_comparison_detects_a_truncation_after_its_snapshot` in `tests/logical_replication/test_migrate.py`.
