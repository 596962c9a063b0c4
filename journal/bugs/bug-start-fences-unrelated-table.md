# `start` fences the target's own partitioned tables

## Found by

An independent model tester (migration).

## Symptom

Their writes failed with 25006, also after `finish`.

## Cause

The fence covered every partitioned table of the side.

## Fix

It covers the ancestors of the migrated tables. Without `--table`, `start` also refuses a table that only the target has, as the cutover always did.

## Tests

`migration/start_fences_unrelated_partitioned_table`.
