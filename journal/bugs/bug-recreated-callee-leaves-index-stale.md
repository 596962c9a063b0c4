# An index keeps its entries when a callee is dropped and created again

## Found by

An independent model tester (review of the schema fixes).

## Symptom

Reads return wrong rows, and a unique index accepts a duplicate (`schema/recreated_callee_leaves_index_stale`). Dropping an overload or renaming a
schema also redirects a call (`schema/dropped_overload_leaves_index_stale`).

## Cause

A body calls functions by name, but only the replacement of an existing function rebuilt indexes. PostgreSQL never rebuilds them.

## Fix

None: the bug is open, as in PostgreSQL. Use `CREATE OR REPLACE FUNCTION`, or run `REINDEX` after such a migration.

## Failed attempts

Creating, renaming or moving a function rebuilt the indexes whose functions contain its name. A second tester found three regressions, which were in no
release:

- The rebuild used the `search_path` of the DDL session, and corrupted an index of another schema (`schema/new_function_corrupts_index_of_other_schema`).
- A role without privileges on a table could lock it (`schema/new_function_locks_unrelated_table`).
- The rebuild failed in the middle of a valid migration (`schema/new_function_fails_in_intermediate_schema`).

The attempt was undone, because it damaged indexes whose functions had not changed.

The second attempt compared, after each DDL statement, the routines that an index can call in its recorded path, and rebuilt it if they differed. If the function could
not run, the index refused writes until a later rebuild. A third added refusals for uncertain paths. Both were undone, because they corrupted indexes and stopped writes in
migrations that preserve every result ([bug-rebuild-in-intermediate-state.md](bug-rebuild-in-intermediate-state.md)).

## Cost

None.

## Tests

The two open reproductions. The three of the regressions pass.
