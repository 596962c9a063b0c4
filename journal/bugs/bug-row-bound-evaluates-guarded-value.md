# A keyset condition fails for a value that no row reaches

## Found by

An independent model tester (leads).

## Symptom

`n >= a AND (n > a OR id > b::int)` failed with 22P02.

## Cause

The scan computed all values of the row bound before it read a row.

## Fix

The bound ends before a value that fails. The filter repeats the condition, and so reports the error if a row reaches it.

## Cost

None.

## Tests

`queries/row_bound_evaluates_guarded_value`.
