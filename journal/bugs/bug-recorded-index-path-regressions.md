# Recorded and inferred search paths leave indexes stale

## Found by

An independent model tester (review of the index rebuilds).

## Symptom

Replacing a function failed, or a unique index then accepted a duplicate. Release 0.2.0 passes all six reproductions:

- `schema/callee_of_other_owner_leaves_index_stale`, `schema/replaced_tenant_function_leaves_index_stale`, `schema/computed_schema_hides_replaced_callee`
- `upgrade/column_type_reference_breaks_index_rebuild`, `upgrade/inferred_path_changes_catalog_lookup`
- `schema/unset_parameter_blocks_index_rebuild`

## Cause

The fix of [bug-replaced-function-corrupts-other-index.md](bug-replaced-function-corrupts-other-index.md) assumed that the path of a build, or one inferred from the
bodies, is that of the writers. It is not for an empty table, a restore or a maintenance job, and the text of a body does not show every use of the path.
Some functions also catch name resolution errors deliberately.

## Fix

The mechanism is deleted, with its unreleased catalog field. A replacement again rebuilds each index whose functions contain the name, with the path of its session.
Only the 42501 of the name trust rule stays uncatchable ([bug-index-function-catches-name-refusal.md](bug-index-function-catches-name-refusal.md)).

## Failed attempts

Each caused regressions from release 0.2.0, which the next one tried to repair:

1. Recording the path of each build, inferring a missing one, and rebuilding after any DDL that redirects a call.
2. Recording schema names, and refusing a rebuild or rewrite whose path is ambiguous.
3. Rebuilding only for a replacement, with uncatchable name resolution errors and a fallback to the session's path.

## Cost

Two bugs of release 0.2.0 are open again: `schema/replaced_function_corrupts_index_of_other_schema`, whose first two cases are now refused,
and `schema/rewrite_with_shorter_path_corrupts_index`. A third has [another fix](bug-concurrent-replacements-leave-index-stale.md). Speed was not measured.

## Tests

The reproductions. The assertions on recorded paths are deleted from `tallydb_index_callees.sql`, `tallydb_index_search_path.sql` and `test_definitions_of_previous_release`.
`test_index_callees.py` no longer expects a drop of an indirect callee to wait for a build.
The open `schema/schema_change_redirects_index_callee` now also accepts 42883 as a refusal, which release 0.2.0 gives too.
