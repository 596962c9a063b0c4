# A generated index name contained a function's OID

## Found by

An independent model tester (schema).

## Symptom

The name was `payments_16423_idx`: `schema/generated_index_name_contains_function_identifier`.

## Cause

`ListIndexColumnNames` read the stored text, which refers to functions and types by OID.

## Fix

It restores the names first.

## Failed attempts

None.

## Cost

Existing indexes keep their names. In `pg_attribute`, the column of such an index follows a rename of its function, unlike in PostgreSQL.

## Tests

The reproduction.
