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

A rebuild with an unknown path runs only if the path is irrelevant: each name in the bodies has one meaning among all schemas and the built-in functions.
Otherwise the DDL fails with 55000 until `REINDEX` records a path. [A later fix](bug-rebuild-in-intermediate-state.md) narrowed this rule for types and relations.
A detached qualifier applies to every call in its body.

## Failed attempts

Two earlier designs are in [bug-recreated-callee-leaves-index-stale.md](bug-recreated-callee-leaves-index-stale.md) and
[bug-replaced-function-corrupts-other-index.md](bug-replaced-function-corrupts-other-index.md). Making writers use the recorded path was rejected without being built:
a query would still compute its search key with its own path, and an index built on an empty table can have a path that lacks its callees.

These cases stay open:

| Reproduction | PostgreSQL 15 |
|---|---|
| `schema/changed_type_or_view_leaves_index_stale` | Accepts the duplicate in all four cases too. In the first three, the function is not really immutable |
| `schema/writers_path_differs_from_index_path` | Never rebuilds; not run. Release 0.2.0 rebuilt in the first case, with the path of the DDL session, which cannot be distinguished from that of another tenant |
| `schema/uncertain_index_path_refuses_valid_ddl` | Accepts the statements, as release 0.2.0 does. The refusals ignore the arguments of a call; not attempted |

## Cost

Until `REINDEX`, such an index can prevent the replacement of an unrelated function of a called name, such as another tenant's. A replacement searches every
schema for each such index; not measured.

## Tests

The reproductions and `tallydb_index_search_path.sql`.
