# Grouping sets of a USING column and its definition fail

## Found by

An independent model tester (review of cascade, partition and coercion fixes).

## Symptom

`GROUPING SETS (x, coalesce(a.x, b.x))` over a `FULL JOIN` fails with 0A000. PostgreSQL 15 accepts it.

## Cause

`ExpandMergedColumnsOfGrouping` refuses it, to [prevent wrong results](bug-using-column-and-definition-share-grouping-key.md).

## Fix

None; the bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`regressions/grouping_sets_refuse_using_column_and_definition` (open).
