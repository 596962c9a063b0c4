# A replaced view stored a renamed label in an array

## Found by

An independent model tester (review of the schema fixes).

## Symptom

Every read of the view failed with 22P02 (`schema/replaced_view_stores_renamed_label_in_array`).

## Cause

`RefreshEnumLiterals` converted only literals of the enum itself.

## Fix

It converts every literal whose user-defined type has changed.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction.
