# `lastval` of a dropped sequence has another SQLSTATE

## Found by

A comparison with PostgreSQL 15.

## Symptom

After the sequence is dropped, or its creation is rolled back, `lastval` fails with 42P01 instead of 55000.

## Cause

`lastval` returned the error of `currval`.

## Fix

A missing sequence gives 55000.

## Failed attempts

None.

## Cost

None.

## Tests

`record/lastval_of_dropped_sequence_has_other_sqlstate`.
