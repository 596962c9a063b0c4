# An added interval default differs between rows

## Found by

An independent model tester (types).

## Symptom

Since d3d939be, `ADD COLUMN ... DEFAULT '30'::text::interval day` gives existing rows zero, and new rows 30 days.

## Cause

The cast has the meaning of a query for existing rows, and that of a stored definition for new rows.

## Fix

Existing rows get the conversions of a stored definition too. That these differ from PostgreSQL is [another bug](bug-text-cast-to-interval-fields.md).

## Failed attempts

None was made.

## Cost

None.

## Tests

`drivers/added_interval_default_differs_between_rows`.
