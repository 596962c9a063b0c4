# A dump loses a grouped view with json in a subquery or the row of an outer join

## Found by

An independent model tester (grouping sets and function indexes).

## Symptom

After `ADD COLUMN`, the restore of such a view with an ambiguous star fails with 42803. Release 0.2.0 has this bug too.

## Cause

`AddDependentGroupKeys` (src/sql/system/view_source_text.cc) groups `json` by its text, which a subquery cannot read, and omits the column `is_present`.

## Fix

None. The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`schema/dump_loses_grouped_view_with_subquery_or_outer_row` (open).
