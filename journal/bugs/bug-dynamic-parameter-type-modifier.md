# A parameter of EXECUTE ... USING kept its argument's type modifier

## Found by

An independent model tester (SQL fixes).

## Symptom

A column or record field that was created from `$1` had the type `numeric(5, 1)` of the argument, and rounded later values.

## Cause

`VisitQueries` copied the whole type. PostgreSQL passes only its OID.

## Fix

A parameter of a built-in type has no modifier.

## Failed attempts

None.

## Cost

None.

## Tests

`sqlcheck2/dynamic_parameter_keeps_type_modifier`.
