# An untyped operand beside an array of a domain ignores the domain

## Found by

An independent model tester (clients).

## Symptom

A comparison with the inserted literal is false if the domain has rounded it. `CREATE TABLE AS` with `coalesce` stores an unrounded element.

## Cause

`FindPolymorphicType` removes the domain of the elements, and `SelectCommonValueType` removes its modifier.

## Fix

None; the bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`drivers/untyped_operand_of_domain_array_ignores_domain`.
