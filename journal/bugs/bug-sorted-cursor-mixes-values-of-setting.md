# A sorted cursor mixes two values of a setting

## Found by

An independent model tester (cursors and triggers).

## Symptom

After `SET` between two fetches, the select list of a sorted cursor uses the new value. PostgreSQL uses the earlier value for every row.

## Cause

`DisableStableCaches` also applies to the projection above a sort. PostgreSQL computes a cheap stable expression before the sort.

## Fix

The change that caused it was undone before any release.

## Failed attempts

None.

## Cost

[A cursor keeps a setting](bug-cursor-keeps-setting.md) again, as in 0.2.0.

## Tests

`regressions/sorted_cursor_mixes_values_of_setting`.
