# A rewrite, ATTACH PARTITION or REFRESH computes entries with other functions

## Found by

An independent model tester (review of the fixes to stored definitions).

## Symptom

A stale index (`schema/rewrite_with_shorter_path_corrupts_index`). Release 0.2.0 has this bug too.

## Cause

A rewrite accepted a path with a subset of the recorded callees, so a call selected another overload. The other two commands had no check.

## Fix

Partial. The stored entries show what the writers compute. If the path can select a callee, `CheckPathReproducesEntries` computes them again before a rewrite, and a
difference gives 55000. `ATTACH PARTITION` does so for one nonempty sibling of each index that it builds. Nothing is recorded or inferred.

The reproduction stays open for its third case, which has no sibling. `REFRESH` has no check, and two callees that agree on every stored row pass it.
Run these commands with the writers' `search_path`, or run `REINDEX` with it afterwards.

## Failed attempts

The three commands required the callees of the recorded path. That refused valid DDL, and was undone with the recorded paths
([bug-recorded-index-path-regressions.md](bug-recorded-index-path-regressions.md)).

The comparison was not built for `CREATE OR REPLACE FUNCTION`. Two namesakes can be equal until the replacement, and the same stored state then needs different entries for
different paths of the writers.

## Cost

If an unqualified callee is outside the path, or has a namesake in another schema, the statement also scans the table or the sibling and its index, and evaluates the function for each row.
`ATTACH PARTITION` then takes `ACCESS SHARE` on siblings. Such an index that is already stale needs `REINDEX` first. Speed was not measured.

## Tests

The reproduction under Symptom, and `schema/rewrite_replaces_entries_of_other_path`.
