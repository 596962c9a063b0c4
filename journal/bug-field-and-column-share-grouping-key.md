# The field of a row constructor and its column share a grouping key

## Found by

An independent model tester (grouping sets and function indexes).

## Symptom

With `GROUPING SETS ((ROW(amount, id)).f1, amount)`, neither key is ever NULL. Release 0.2.0 distinguishes them, as PostgreSQL does.

## Cause

`FindSelectedColumn` (src/sql/analyzer/grouping.cc) accepts a written `ROW`, and runs before `MergeRepeatedKeys`.

## Fix

None. The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`equivalence/field_and_column_share_grouping_key` (open).
