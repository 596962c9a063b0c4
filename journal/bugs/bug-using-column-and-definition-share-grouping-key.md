# A USING column and its definition are one key of grouping sets

## Found by

An independent model tester (SQL fixes).

## Symptom

`GROUPING SETS (x, coalesce(a.x, b.x))` over a `FULL JOIN` gives wrong results of `GROUPING` and `HAVING`. A regression of aa11db0f.

## Cause

`ExpandMergedColumnsOfGrouping` makes the keys equal. The check for equal keys covers only result columns.

## Fix

Sets [identify their keys by slot](bug-grouping-sets-refuse-using-column-and-definition.md).

## Failed attempts

A refusal with 0A000 made views of 0.2.0 unreadable.

## Cost

None.

## Tests

`equivalence/using_column_and_definition_share_grouping_key`.
