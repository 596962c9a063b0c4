# An upgrade exchanged day and month in a stored row constructor

## Found by

An independent model tester (upgrades from both releases).

## Symptom

Under `DateStyle = DMY`, `ROW('01/02/2020', 30)` in a definition of 0.2.0 became 2 January:
`upgrade/upgrade_exchanges_day_and_month_in_row_literal`. So did a `text` field in a new definition:
`upgrade/text_field_of_stored_row_ignores_date_style`.

## Cause

The fix for the dates of 0.1.0 read every stored literal month first. It assumed that 0.2.0 had normalized all of its own, which was false
for fields.

## Fix

A field of a composite type, which 0.1.0 lacked, follows the session as in 0.2.0.

## Failed attempts

None.

## Cost

Such a definition of 0.2.0 still depends on the session until it is set again, as the changelog says.

## Tests

Both reproductions.
