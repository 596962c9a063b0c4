# A row variable stored NULL instead of the default of an added column

## Found by

An independent model tester (review of the schema fixes).

## Symptom

An archiving loop beside `ADD COLUMN ... DEFAULT` stored NULL (`schema/row_variable_stores_null_for_added_column`). A select list beside `RENAME
COLUMN` was refused. No release had these bugs.

## Cause

The [fix for changed row types](bug-row-type-changes-during-call.md) gave every assigned variable the newest version of its type, and filled added
fields with NULL.

## Fix

- A variable or parameter keeps the version of the row that it receives. A field assignment changes the version only if that field needs it.
- `ConvertToVersion` refuses to add NULL for a column with a default, and accepts any other added column.
- A select list is assigned by position unless a field has moved.

## Failed attempts

Removing the fields of a result that are newer than its caller's plan [lost committed values](bug-returned-row-loses-added-column.md), and was undone.

## Cost

A row from before `ADD COLUMN ... DEFAULT` cannot be converted to the new version (0A000). Speed was not measured.

## Tests

The reproduction, and `tests/isolation/test_type_changes.py`.
