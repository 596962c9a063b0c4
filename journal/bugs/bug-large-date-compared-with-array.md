# A large date could not be compared with an array of timestamps

## Found by

An independent model tester (sqlcheck).

## Symptom

`date '500000-01-01' > ANY (ARRAY[timestamp '2024-01-01'])` gave 22008.

## Cause

`ANY` and `ALL` converted their left operand with an ordinary cast.

## Fix

They use the saturating conversion of a single comparison.

## Failed attempts

None.

## Cost

None. Such a date among the elements of an array still gives 22008.

## Tests

`sqlcheck/large_date_fails_comparison_with_timestamp_array`.
