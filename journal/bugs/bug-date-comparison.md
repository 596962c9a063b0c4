# A comparison converted its date operand

## Found by

An independent model tester (queries).

## Symptom

`NULLIF` returned a timestamp for a date, and a late date gave 22008: `queries/date_comparison_converts_its_operand`.

## Cause

There are no operators between dates and timestamps, so the operand got an ordinary cast.

## Fix

That cast orders an out-of-range value between the finite values and infinity, and `NULLIF` returns the operand without it.

## Failed attempts

None.

## Cost

None expected; not measured.

## Tests

`literal_conversions.sql`, and the reproduction.
