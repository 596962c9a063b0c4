# An expression with two versions of a row type failed

## Found by

An independent model tester (review of the schema fixes).

## Symptom

`page := page || account` failed with 42846 beside `ADD COLUMN` (`schema/row_array_append_fails_beside_add_column`). No release had this bug.

## Cause

Each variable has its own version of the type, and the analyzer has no cast between versions.

## Fix

A query that fails to compile and reads such a variable is compiled again, with the added fields appended to each older row.

## Failed attempts

None.

## Cost

The expression fails with 0A000 if an older row would get NULL for a column with a default. Release 0.2.0 instead discarded that column from the newer
rows.

## Tests

The reproduction, and `earlier_row_as_argument` in `tests/isolation/test_type_changes.py`.
