# The name field of an inlined row removes the calls of other fields

## Found by

An independent model tester (grouping sets and function indexes).

## Symptom

If an SQL function returns `ROW(code, number)` and converts `code` from `text` to `name`, the selection of that field skips a set-returning or volatile `number`. PostgreSQL and release 0.2.0 evaluate it.

## Cause

`HasFieldCollation` (src/sql/planner/constant_folding.cc) accepts the converted value, whose collation differs from that of the field in PostgreSQL.

## Fix

In release 0.3.0: `FindConstructorField` selects a `name` field only if it is a literal or a parameter.

Since 0.4.0: `HasCCollation` follows a `name` through casts and subqueries to the value whose collation it inherits. Accepting every
column would be wrong for a subquery that converts `text`.

## Failed attempts

Excluding every `name` field gave extra rows for a literal.

## Cost

If the value is a column with the collation `"C"`, the other fields are still evaluated, unlike in PostgreSQL.

## Tests

`equivalence/name_field_of_inlined_row_removes_call`, and `equivalence/name_column_of_row_keeps_call`.
