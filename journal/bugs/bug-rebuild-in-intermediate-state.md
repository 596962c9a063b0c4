# An automatic index rebuild runs in an intermediate state of a migration

## Found by

Two independent model testers (reviews of the fixes to stored definitions).

## Symptom

Migrations that release 0.2.0 accepts corrupted an index, failed or stopped writes. No release had these bugs.

| Reproduction in `schema/` | Result |
|---|---|
| `handler_turns_failed_rebuild_into_null_keys`, `unused_overload_rebuilds_with_session_settings`, `index_path_lacks_replaced_overload` | A unique index accepted a duplicate |
| `recreated_callee_is_refused_before_grant`, `parameter_name_blocks_rebuild_of_restored_index` | DDL failed, and then every insert |
| `index_rebuild_refuses_valid_function_ddl` | 42501 for an unrelated overload |

## Cause

Creating, dropping, renaming or moving a function rebuilt the indexes that could call it, although the server cannot know whether a migration has further steps.
An exception handler turned a missing callee into a NULL key. Any word of a body could count as an ambiguous type name, and a recorded path counted even if the function
could not run with it.

## Fix

Only a replacement rebuilds, as in release 0.2.0, and it succeeds or fails as a whole. The state in which an index refused writes, and the locks on names, are deleted.

## Failed attempts

The deleted mechanism was the attempt to fix [bug-recreated-callee-leaves-index-stale.md](bug-recreated-callee-leaves-index-stale.md), which is open again.
Deferring on more errors and retrying after `GRANT` was rejected without being built: a call can also select another overload temporarily, with no error.
Uncatchable name resolution errors were undone too ([bug-recorded-index-path-regressions.md](bug-recorded-index-path-regressions.md)).

## Cost

Three reproductions are open again, all of migrations that change an immutable function's results without replacing it. Speed was not measured.

## Tests

The reproductions, `tallydb_index_callees.sql` and `tallydb_index_search_path.sql`. These scripts, `tests/isolation/test_index_callees.py` and `tests/differential/migrations.py`
required the deleted rebuilds and locks, and now use replacements. The open reproductions keep the former expectations.
