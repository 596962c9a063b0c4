# An update of the partition key fires `UPDATE OF` triggers of generated columns

## Found by

An independent model tester (review of write path and index fixes).

## Symptom

This needs a `BEFORE INSERT` row trigger on the table. It is a regression of [the fix for moved rows](bug-moved-row-keeps-stale-generated-column.md).

## Cause

`AssignGeneratedColumns` adds every generated column to the assignments, which `IsFiredBy` reads.

## Fix

Such an assignment has `is_for_trigger`, and `UPDATE OF` ignores it.

## Failed attempts

None.

## Cost

None.

## Tests

`generated/partition_key_update_fires_generated_column_trigger`.
