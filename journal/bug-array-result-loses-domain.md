# An array expression loses the domain of its elements

## Found by

An independent model tester (types).

## Symptom

`coalesce(amount[], numeric[])` and a nested `array_append` do not round to the scale of the domain.

## Cause

The result is an array of the base type. In PostgreSQL it is an array of the domain.

## Fix

None: the bug is open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`drivers/coalesce_of_domain_array_does_not_round` and `drivers/array_function_result_loses_element_domain`, marked `open`.
