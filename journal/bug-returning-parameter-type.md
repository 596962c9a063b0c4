# `RETURNING` does not determine the type of a parameter

## Found by

An independent model tester (types).

## Symptom

`SET balance = $1 RETURNING $1 + 0` infers the column's type, and PostgreSQL infers `integer`. Since d3d939be, a domain also rounds the returned parameter.

## Cause

`AnalyzeUpdate` analyzes `SET` before `RETURNING`. PostgreSQL uses the opposite order.

## Fix

None: the bug is open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`drivers/returned_parameter_is_rounded_by_assignment` and `drivers/returning_does_not_determine_parameter_type`, marked `open`.
