# Renaming an enum label corrupts an index on another column

## Found by

An independent model tester (review of the check of stored index entries).

## Symptom

After `ALTER TYPE ... RENAME VALUE` with another `search_path` than that of the writers, a unique index on a function admits a duplicate. Release 0.2.0 has this bug too.

## Cause

`TableEditor::Rewrite` skips the check of the stored entries for every index of the table, even one that does not use the enum.

## Fix

`RenameLabel` checks the stored entries of each table with a column of the enum before it changes the type. A difference gives 55000.

## Failed attempts

None.

## Cost

The scans of [the check](bug-index-built-with-shorter-path.md#cost). Speed was not measured.

## Tests

`schema/renamed_label_with_other_path_corrupts_index`.
