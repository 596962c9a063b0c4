# A dump does not restore a view with a grouped `FULL JOIN`

## Found by

An independent model tester (runbooks).

## Symptom

The view reads a `USING` column and groups by both primary keys. Its restore fails with 42803. PostgreSQL restores its own dump.

## Cause

Not determined.

## Fix

The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`backup/dump_loses_grouped_full_join_view`.
