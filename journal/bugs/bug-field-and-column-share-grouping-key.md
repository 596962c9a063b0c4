# The field of a row constructor and its column share a grouping key

## Found by

An independent model tester (grouping sets and function indexes).

## Symptom

With `GROUPING SETS ((ROW(amount, id)).f1, amount)`, neither key is ever NULL. Release 0.2.0 distinguishes them, as PostgreSQL does.

## Cause

`FindSelectedColumn` (src/sql/analyzer/grouping.cc) accepts a written `ROW`, and runs before `MergeRepeatedKeys`.

## Fix

The field of a written `ROW` becomes its column after equal keys are merged. Outputs that `GROUP BY` selects by position or name remain separate keys, such as `(p).amount` and `amount`.

## Failed attempts

Never replacing the field of a written `ROW` kept its column in subtotals, where PostgreSQL gives NULL.

## Cost

None.

## Tests

`equivalence/field_and_column_share_grouping_key`, `equivalence/positions_of_field_and_column_share_key`.
