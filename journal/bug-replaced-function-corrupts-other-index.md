# Replacing a function corrupts an index of another schema

## Found by

An independent model tester (review of the schema fixes).

## Symptom

A lookup misses a row and a unique index accepts a duplicate, or the replacement fails with 42883
(`schema/replaced_function_corrupts_index_of_other_schema`). Release 0.2.0 has this bug too.

## Cause

`RebuildIndexesOfRoutine` finds callers by the unqualified name, and rebuilds their indexes with the `search_path` of the DDL session. An unqualified
call can then select another function than it does for the table's writers.

## Fix

None: the bug is open. An index would have to store the `search_path` of its functions, which changes the catalog format and is unknown for existing
indexes. A qualified call or a `SET search_path` clause avoids the bug.

## Failed attempts

None was built. Ignoring callers in other schemas was rejected: their unqualified calls can select the replaced function, so their indexes would become
stale.

## Cost

None.

## Tests

The reproduction, marked `open`.
