# The estimator ran the constraints of array elements

## Found by

An independent model tester (sqlcheck).

## Symptom

`EXPLAIN` committed half of a failed function: `sqlcheck/estimator_commits_half_of_failed_function`. Release 0.2.0 refuses the cast.

## Cause

`RunsNoStatement` did not know that `enforce_element_domains` can call routines, and the estimator discards errors.

## Fix

It excludes that call. No other built-in function runs a routine through `RoutineCaller`.

## Failed attempts

None.

## Cost

Such a bound has a default estimate. Not measured.

## Tests

The reproduction.
