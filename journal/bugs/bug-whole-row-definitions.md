# DROP COLUMN CASCADE dropped a view or policy that reads the whole row

## Found by

A model's review of the tests, whose generator hid the difference.

## Symptom

PostgreSQL keeps the view (`recorded/drop_column_drops_view_of_whole_row`). A restrictive policy was dropped too, which exposed rows. After `ADD COLUMN`, the view failed with 0A000.

## Cause

A whole row was built from the columns at the creation of the view, and depended on each of them.

## Fix

A whole row has the current columns, while `(table).*` keeps the old ones. `DROP COLUMN` analyzes the view without the column (`CanViewOutliveColumn`), and keeps it if nothing
else reads the column. It fails with 0A000 if the view needs the field, or can expand the row by position.

## Failed attempts

None.

## Cost

Keeping a view needs format version 3, because release 0.2.0 would misread it. Planning such a view parses it once more; not measured.

## Tests

The reproduction, `whole_row_definitions.sql` and `test_differential_migrations.py`. `test_random_changes` no longer drops the view or accepts 0A000 from a read.
