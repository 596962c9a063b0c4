# An index keeps its entries when a callee is dropped and created again

## Found by

An independent model tester (review of the schema fixes).

## Symptom

Reads return wrong rows, and a unique index accepts a duplicate (`schema/recreated_callee_leaves_index_stale`). Dropping an overload or renaming a
schema also redirects a call (`schema/dropped_overload_leaves_index_stale`).

## Cause

A body calls functions by name, but only the replacement of an existing function rebuilds indexes. PostgreSQL never rebuilds them.

## Fix

None: the bug is open. `REINDEX` repairs the index.

## Failed attempts

Creating, renaming or moving a function rebuilt the indexes whose functions contain its name. A second tester found three regressions, which were in no
release:

- The rebuild used the `search_path` of the DDL session, and corrupted an index of another schema (`schema/new_function_corrupts_index_of_other_schema`).
- A role without privileges on a table could lock it (`schema/new_function_locks_unrelated_table`).
- The rebuild failed in the middle of a valid migration (`schema/new_function_fails_in_intermediate_schema`).

The attempt was undone, because it damaged indexes whose functions had not changed.

## Cost

None.

## Tests

The two reproductions of the symptom are marked `open`, and the other three pass. `tallydb_index_callees.sql` tested only the attempt, and was removed with it.
