# A returned row lost the value of an added column

## Found by

An independent model tester (review of the schema fixes).

## Symptom

A function deleted and returned a row beside `ADD COLUMN`, and its caller archived the row without that column's committed value
(`schema/returned_row_loses_added_column`). Release 0.2.0 loses the value in two of the three cases.

## Cause

Since the [fix for added columns](bug-row-variable-gains-null-field.md), `ConvertToVersion` removed the trailing fields that the caller's plan lacked.

## Fix

`ConvertToVersion` again fails with 0A000 if the target version lacks a field.

## Failed attempts

The removal was itself an attempt to avoid that refusal. It assumed that a caller cannot use a field that its plan lacks, but a caller can store the whole row.

## Cost

A statement that receives a row with a column newer than its plan must be repeated, even if it does not use that column. Speed was not measured.

## Tests

The reproduction. In `tests/isolation/test_type_changes.py`, `return_nested_row` had been weakened to expect the truncated row. It expects 0A000 again,
as `return_extended_variable` and `extended_output_parameter` now do.
