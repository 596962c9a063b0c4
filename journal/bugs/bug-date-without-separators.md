# A date such as 01JAN17 was invalid

## Found by

An independent model tester (queries).

## Symptom

`'01JAN17'::date` gave 22007.

## Cause

No letter could follow a number of the date.

## Fix

The name of a month can.

## Failed attempts

None.

## Cost

An impossible day in that form gives 22008, as it does with spaces. PostgreSQL can give 22007.

## Tests

`queries/date_without_separators_is_invalid`.
