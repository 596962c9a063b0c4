# Grouping sets reject a grouped field of a whole row

## Found by

An independent model tester (SQL fixes).

## Symptom

`SELECT (p).id ... GROUP BY id, ROLLUP (amount)` fails with 0A000. A regression of aa11db0f.

## Cause

`CheckNodeIsGrouped` checks every field of the row, whichever is selected.

## Fix

None. The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`equivalence/grouping_set_rejects_field_of_whole_row` (open).
