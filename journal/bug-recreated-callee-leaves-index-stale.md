# An index keeps its entries when a callee is dropped and created again

## Found by

An independent model tester (review of the schema fixes).

## Symptom

Reads return wrong rows, and a unique index accepts a duplicate (`schema/recreated_callee_leaves_index_stale`). Dropping an overload or renaming a
schema also redirects a call (`schema/dropped_overload_leaves_index_stale`).

## Cause

A body calls functions by name, but only the replacement of an existing function rebuilt indexes. PostgreSQL never rebuilds them.

## Fix

After each DDL statement, `ddl/stale_indexes.cc` compares the routines that an index can call, in its own search path, with those before the statement, and
rebuilds it if they differ. If the function cannot run then, the index gets `needs_rebuild`: no plan reads it, and its writers fail until later DDL or
`REINDEX` rebuilds it. A build locks its callees and their names against concurrent DDL.

## Failed attempts

Creating, renaming or moving a function rebuilt the indexes whose functions contain its name. A second tester found three regressions, which were in no
release:

- The rebuild used the `search_path` of the DDL session, and corrupted an index of another schema (`schema/new_function_corrupts_index_of_other_schema`).
- A role without privileges on a table could lock it (`schema/new_function_locks_unrelated_table`).
- The rebuild failed in the middle of a valid migration (`schema/new_function_fails_in_intermediate_schema`).

The attempt was undone, because it damaged indexes whose functions had not changed.

## Cost

Such DDL now blocks the table for a rebuild. Argument types are not inferred, so this includes any overload of a called name in a searched schema.
Not measured. Release 0.2.0 ignores and drops `needs_rebuild`.

## Tests

The five reproductions, `tallydb_index_callees.sql`, `tests/isolation/test_index_callees.py` and `test_differential_migrations.py`.
