# A USING column and its definition are one key of grouping sets

## Found by

An independent model tester (SQL fixes).

## Symptom

`GROUPING SETS (x, coalesce(a.x, b.x))` over a `FULL JOIN` gives wrong results of `GROUPING` and `HAVING`. A regression of aa11db0f.

## Cause

`ExpandMergedColumnsOfGrouping` makes the keys equal. The check for equal keys covers only result columns.

## Fix

An expansion that makes two keys equal fails with 0A000.

## Failed attempts

None.

## Cost

Such a query fails, also in an existing view.

## Tests

`equivalence/using_column_and_definition_share_grouping_key`.
