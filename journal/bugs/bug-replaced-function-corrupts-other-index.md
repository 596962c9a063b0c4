# Replacing a function corrupts an index of another schema

## Found by

An independent model tester (review of the schema fixes).

## Symptom

A lookup misses a row and a unique index accepts a duplicate, or the replacement fails with 42883
(`schema/replaced_function_corrupts_index_of_other_schema`). Release 0.2.0 has this bug too. A second model tester showed that any role could
cause it with a temporary function (`access/temporary_function_rebuilds_index_of_other_role`), and that a rebuild under a running write, which now
gives 55006, lost that write's entries (`access/function_change_during_write_corrupts_index`).

## Cause

`RebuildIndexesOfRoutine` found callers by the unqualified name, and rebuilt their indexes with the `search_path` of the DDL session. An unqualified
call could then select another function than it does for the table's writers. A table rewrite, such as `ADD PRIMARY KEY`, had the same mistake.

## Fix

Partial; the first reproduction stays open. `CheckPathHasTableCallees` refuses its first two cases with 55000: the session's path
omits the schema of a nonempty table, and a body calls a function of that schema by an unqualified name. Other wrong paths still corrupt an index, as in release 0.2.0: for example, that of the third case, which has both
schemas in another order, or one that omits a callee's schema which is not the table's.

A temporary function matches only a body that contains `pg_temp`. A role with a schema of its own can still cause a rebuild of another role's index, and so lock the table:
the name trust rule does not restrict the owner's own writes, so the owner may really call that role's function.
A rebuild under an open cursor or statement of the session fails with 55006, as `REINDEX` does.

## Failed attempts

Recording the path of each build was undone ([bug-recorded-index-path-regressions.md](bug-recorded-index-path-regressions.md)).

## Cost

The two refusals. Tenants with equal function names need a `SET search_path` clause on each indexed function before they can replace a callee. Speed was not measured.

## Tests

The reproductions, `tallydb_index_callees.sql` and `tallydb_index_search_path.sql`.
