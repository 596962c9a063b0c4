# A schema-qualified column did not reach an outer table of the same name

## Found by

An independent model tester (schema).

## Symptom

`public.transfers.id` in a subquery of `archive.transfers` gave 42P01.

## Cause

`ResolveQualifier` tested the schema of only the innermost relation with that name.

## Fix

It continues with the enclosing queries.

## Failed attempts

None.

## Cost

A view or policy refuses that reference with 0A000, because stored text omits the schema of a column.

## Tests

`schema/qualified_column_of_outer_table_with_same_name`.
