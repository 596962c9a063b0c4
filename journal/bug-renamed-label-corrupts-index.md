# Renaming an enum label corrupts an index on another column

## Found by

An independent model tester (review of the check of stored index entries).

## Symptom

After `ALTER TYPE ... RENAME VALUE` with another `search_path` than that of the writers, a unique index on a function admits a duplicate. Release 0.2.0 has this bug too.

## Cause

`TableEditor::Rewrite` skips the check of the stored entries for every index of the table, even one that does not use the enum.

## Fix

None. The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`schema/renamed_label_with_other_path_corrupts_index` (open).
