# A rewrite, ATTACH PARTITION or REFRESH computes entries with other functions

## Found by

An independent model tester (review of the fixes to stored definitions).

## Symptom

A stale index (`schema/rewrite_with_shorter_path_corrupts_index`). Release 0.2.0 has this bug too.

## Cause

A rewrite accepted a path with a subset of the recorded callees, so a call selected another overload. The other two commands had no check.

## Fix

All three require the callees of the recorded path, or fail with 55000.

## Failed attempts

None.

## Cost

The refusal applies even if the missing overload is unused. Speed was not measured.

## Tests

The reproduction and `tallydb_index_search_path.sql`.
