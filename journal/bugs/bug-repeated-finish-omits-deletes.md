# A repeated `finish` omits the deletes

## Found by

An independent model tester (migration).

## Symptom

Its script dropped only the fence, and both groups debited the moved accounts.

## Cause

The dropped publication was the only record of the tables.

## Fix

The script comes from the old side's record.

## Tests

`migration/repeated_finish_omits_deletes`.
