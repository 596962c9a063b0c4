# A rename broke a view with ROWS FROM or a grouped subquery

## Found by

An independent model tester (schema); the subquery by reading the code.

## Symptom

42703 after a function was renamed (`schema/view_of_rows_from_breaks_after_function_rename`). A view with the same subquery in its select list and in `GROUP BY` could not be read.

## Cause

The columns of `ROWS FROM` took the current names of their functions. The second occurrence of a subquery was not analyzed, so its names were stored without their OIDs.

## Fix

The names of the columns are stored as aliases, and DDL analyzes every occurrence.

## Failed attempts

None.

## Cost

A view of release 0.2.0 must be created again.

## Tests

The reproduction, `whole_row_definitions.sql` and `test_differential_migrations.py`.
`upgrade/views_of_previous_release_keep_unbound_names`, marked `open`, shows the views of 0.2.0.
