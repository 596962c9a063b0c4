# `finish` refuses a side restored to before the cutover

## Found by

An independent model tester (migration).

## Symptom

Both sides refused writes, and the error of `finish` recommended `finish`.

## Cause

It had no case for two followers.

## Fix

The side that is no copy becomes active if the copy has the address that it follows. Its saved sequence values are outdated, so each continues after the values of its integer columns. One with other uses stays at its limit and is named. A physical restore of PostgreSQL keeps the database id, and is not recognized as a copy.

## Cost

None.

## Tests

`migration/finish_refuses_restored_side`.
