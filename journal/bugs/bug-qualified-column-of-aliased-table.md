# A schema-qualified column read a table with an alias

## Found by

An independent model tester (SQL fixes).

## Symptom

`public.t.x` in a subquery of `t AS t` read the inner table instead of the outer one.

## Cause

A relation kept its schema if its alias equaled its name.

## Fix

`Scope::AddRelation` removes the schema of every relation that has an alias.

## Failed attempts

None.

## Cost

Without an outer table, the reference fails with 42P01, as in PostgreSQL. The target of a modification still accepts it.

## Tests

`sqlcheck2/qualified_column_reads_aliased_table`.
