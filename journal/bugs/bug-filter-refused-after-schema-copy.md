# `start` refuses a filter only after the schema copy

## Found by

An independent model tester (migration).

## Symptom

A filter with a function that the group lacks left the schema and a record on the target.

## Cause

The target's filter was evaluated on the source.

## Fix

The target defines it as the check of a temporary table, which it rolls back. A filter on an enum or a composite type is still checked only after the copy.

## Cost

Negligible.

## Tests

`migration/start_refuses_filter_after_schema_copy`.
