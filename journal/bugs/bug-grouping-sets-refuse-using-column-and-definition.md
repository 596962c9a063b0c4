# Grouping sets of a USING column and its definition fail

## Found by

An independent model tester (review of cascade, partition and coercion fixes).

## Symptom

`GROUPING SETS (x, coalesce(a.x, b.x))` over a `FULL JOIN` failed with 0A000, also in a view of 0.2.0. PostgreSQL 15 accepts it.

## Cause

Sets identified their keys by equality, so two equal keys were refused to [prevent wrong results](bug-using-column-and-definition-share-grouping-key.md).

## Fix

Sets identify their keys by slot. Repeated keys are merged before `USING` columns are expanded. As in PostgreSQL, an output that is a key reads its own,
another expression reads the first equal key of the target list, and `GROUPING` the first of `GROUP BY`.

## Failed attempts

None.

## Cost

None.

## Tests

`regressions/grouping_sets_refuse_using_column_and_definition`, `upgrade/upgrade_breaks_view_with_grouping_sets` and `grouping_keys.sql`.
