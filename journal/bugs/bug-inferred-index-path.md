# A rebuild guesses the search path of an index

## Found by

An independent model tester (review of the fixes to stored definitions).

## Symptom

A lookup misses a row, and a unique index accepts a duplicate (`upgrade/inferred_path_corrupts_index_of_previous_release`,
`schema/replaced_callee_is_not_found`). No release had this bug.

## Cause

For an index without a recorded path, the inference stopped at the first built-in function or likely schema that had a name, and ignored types.
A qualifier before a newline or comment was lost.

## Fix

Recorded and inferred paths are deleted, and a rebuild uses the path of its session ([bug-recorded-index-path-regressions.md](bug-recorded-index-path-regressions.md)).

## Failed attempts

Refusing each rebuild whose inferred path was ambiguous also refused valid DDL (`schema/uncertain_index_path_refuses_valid_ddl`).
Making writers use the recorded path was rejected without being built: a query would still compute its search key with its own path.

`schema/changed_type_or_view_leaves_index_stale` and `schema/writers_path_differs_from_index_path` stay open. Both fail on release 0.2.0 too, and the first on PostgreSQL 15.

## Cost

None.

## Tests

The reproductions under Symptom.
