# A column change ignores a definition that reads the column as a field

## Found by

An independent model tester (review of the fixes to stored definitions).

## Symptom

`DROP COLUMN` breaks a policy with `(row).column` (`schema/drop_column_ignores_field_in_policy`). `RENAME COLUMN` changes the JSON keys of a view that
expands another view's row (`schema/rename_column_changes_result_of_nested_view`). No release had this bug.

## Cause

The checks that allow these changes under a whole-row reference ignored field names, and examined only the view that reads the table.

## Fix

The policy depends on the column (2BP01), and the rename fails with 0A000. A rename under a view that expands no row stays allowed, and has PostgreSQL's result.

## Failed attempts

None.

## Cost

The rename is refused even if the expanding view does not expose the field names. Speed was not measured.

## Tests

Both reproductions. `test_rename_under_a_view_of_the_whole_row_is_refused` required a refusal where the rename now works; its replacement checks the results.
