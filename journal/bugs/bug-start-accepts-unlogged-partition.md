# `start` accepts an unlogged partition

## Found by

An independent model tester (migration).

## Symptom

The cutover exited with 0 without that partition's later writes.

## Cause

With `--table`, the check was skipped.

## Fix

Every member of each migrated partition tree is checked, on both sides.

## Tests

`migration/start_accepts_unlogged_partition`.
