# The USING column of a RIGHT JOIN keeps the padding of char

## Found by

A comparison of generated queries with PostgreSQL 15.

## Symptom

A `RIGHT JOIN` of `text` and `char(5)` returns its `USING` column with trailing spaces. Release 0.2.0 has this bug too.

## Cause

`MergeUsingColumns` (src/sql/analyzer/from_analyzer.cc) swaps the inputs before it selects their common type.

## Fix

In release 0.3.0: None. The bug is open. Another type would change the columns of stored views.

Since 0.4.0: see [the decision](../decisions/converted-using-columns.md).

## Failed attempts

None.

## Cost

None.

## Tests

`equivalence/right_join_using_column_keeps_padding`.
