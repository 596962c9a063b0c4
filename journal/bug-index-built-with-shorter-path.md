# A rewrite, ATTACH PARTITION or REFRESH computes entries with other functions

## Found by

An independent model tester (review of the fixes to stored definitions).

## Symptom

A stale index (`schema/rewrite_with_shorter_path_corrupts_index`). Release 0.2.0 has this bug too.

## Cause

A rewrite accepted a path with a subset of the recorded callees, so a call selected another overload. The other two commands had no check.

## Fix

None: the bug is open. Run these commands with the writers' `search_path`, or run `REINDEX` with it afterwards.

## Failed attempts

The three commands required the callees of the recorded path. That refused valid DDL, and was undone with the recorded paths
([bug-recorded-index-path-regressions.md](bug-recorded-index-path-regressions.md)).

## Cost

None.

## Tests

The reproductions under Symptom.
