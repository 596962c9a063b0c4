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

An index records the path of its build (`Index::search_schemas`). `ddl/index_callees.cc` resolves the calls in that path, and the rebuild uses it.
An index of release 0.2.0 or of a restored dump has none, so the path is inferred, and the DDL fails with 55000 if that is ambiguous. A rewrite fails
with 55000 if the path of its session selects other functions. A rebuild under an open cursor or statement of the session fails with 55006, as `REINDEX` does.

## Failed attempts

None was built. Ignoring callers in other schemas was rejected: their unqualified calls can select the replaced function, so their indexes would become
stale.

## Cost

The three refusals, and an optional catalog field that release 0.2.0 ignores and drops. A replacement reads the bodies of all indexed functions; not measured.

## Tests

The reproduction, `tallydb_index_callees.sql`, and `test_definitions_of_previous_release` in `test_schema_repairs.py`.
