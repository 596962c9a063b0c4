# Two valid forms of GROUP BY failed with 42803

## Found by

An independent model tester (queries), and a model's audit of the manual.

## Symptom

A column was refused although every grouping set had its table's primary key. A `USING` column of a `FULL JOIN` did not match its `coalesce`.

## Cause

A key inside `GROUPING SETS` has its own slot, and the `USING` column is a computed slot. Both tests compared only slots.

## Fix

`IsAlwaysGrouped` inspects every set. Without grouping sets, `AreSameFullJoinColumn` compares the column's definition.

## Failed attempts

None.

## Cost

None.

## Tests

`queries/primary_key_in_every_grouping_set_is_ignored` and `recorded/full_join_column_is_not_grouped_as_coalesce`.
