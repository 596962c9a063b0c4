# `RETURNING` does not determine the type of a parameter

## Found by

An independent model tester (types).

## Symptom

`SET balance = $1 RETURNING $1 + 0` infers the column's type, and PostgreSQL infers `integer`. Since d3d939be, a domain also rounds the returned parameter.

## Cause

`AnalyzeUpdate` analyzes `SET` before `RETURNING`. PostgreSQL uses the opposite order.

## Fix

`RETURNING` is analyzed first.

## Failed attempts

None.

## Cost

As in PostgreSQL, `SET amount = $1 RETURNING $1` makes an untyped parameter text, and fails with 42804.

## Tests

`drivers/returned_parameter_is_rounded_by_assignment`, `drivers/returning_does_not_determine_parameter_type`.
