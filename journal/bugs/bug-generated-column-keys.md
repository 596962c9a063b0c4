# An update changed a generated column without its keys

## Found by

An independent model tester (schema changes).

## Symptom

After a generated column's function was replaced or its type changed, an update of another column left stale index entries, duplicate keys and orphans
(`schema/generated_column_index_is_stale_after_function_replacement`, `schema/generated_column_breaks_unique_and_foreign_key_after_type_change`,
`schema/generated_primary_key_is_duplicated`).

## Cause

`CompleteAndCheckRow` computed every generated column, but the analyzer maintains keys, indexes and foreign keys only for those with an assigned
input. Both assumed that a stored value equals its expression.

## Fix

An update computes exactly the generated columns among its assignments, as PostgreSQL's `UPDATE` does.
That covers `ON CONFLICT`, `MERGE`, referential actions
and escrow updates.

## Failed attempts

None.

## Cost

PostgreSQL 15 computes every generated column in `ON CONFLICT DO UPDATE` and `MERGE`, and TallyDB no longer does. Speed was not measured.

## Tests

The three reproductions, `generated_columns.sql` and `tallydb_generated_columns.sql`.
`test_keys_of_generated_column` in `tests/operations/test_schema_repairs.py` repairs a table that 0.2.0 has damaged.
