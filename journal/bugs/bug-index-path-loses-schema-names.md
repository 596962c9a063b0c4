# DDL on a schema redirects the call of an index without a rebuild

## Found by

An independent model tester (review of the fixes to stored definitions).

## Symptom

A stale index, although every session has the same `search_path` (`schema/schema_change_redirects_index_callee`).

## Cause

The index recorded only the schemas that existed at its build, followed a renamed schema, and then stored the new name.

## Fix

None. The reproduction stays open, as in PostgreSQL: DDL on a schema rebuilds nothing.

## Failed attempts

Rebuilding after such DDL, or refusing it, was undone ([bug-rebuild-in-intermediate-state.md](bug-rebuild-in-intermediate-state.md)).
So was recording the names of the path ([bug-recorded-index-path-regressions.md](bug-recorded-index-path-regressions.md)).

## Cost

None.

## Tests

The reproductions under Symptom.
