# An array expression loses the domain of its elements

## Found by

An independent model tester (types).

## Symptom

`coalesce(amount[], numeric[])` and a nested `array_append` do not round to the scale of the domain.

## Cause

The result is an array of the base type. In PostgreSQL it is an array of the domain.

## Fix

If the domain has a modifier, `SelectDomainArrayType` makes the first array the common type, and `MakeCall` keeps the domain that all
polymorphic arguments share. [Stored definitions](bug-stored-definition-skips-element-domain.md) keep their types.

## Failed attempts

None.

## Cost

Such a result column has the OID of the array of the domain, as in PostgreSQL.

## Tests

`drivers/coalesce_of_domain_array_does_not_round`, `drivers/array_function_result_loses_element_domain`.
