# ON CONFLICT did not find an index on NULLIF

## Found by

An independent model tester (querycheck).

## Symptom

42P10 for `nullif(date, timestamp)`: `querycheck/conflict_target_misses_index_on_nullif`. Release 0.2.0 passes.

## Cause

[A stored `NULLIF`](bug-stored-nullif-type.md) has another type than the same text in a query.

## Fix

In a conflict target, `NULLIF` has the type of a stored definition.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction.
