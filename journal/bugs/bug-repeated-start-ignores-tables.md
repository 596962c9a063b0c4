# A repeated `start` ignores its `--table` options

## Found by

An independent model tester (migration).

## Symptom

A cutover succeeded with 10 of 700 rows.

## Cause

An existing publication was kept.

## Fix

Until the target subscribes, `start` replaces everything but the copied schema. Afterwards it refuses other options.

## Tests

`migration/repeated_start_ignores_table_options`.
