# An untyped operand beside an array of a domain ignores the domain

## Found by

An independent model tester (clients).

## Symptom

A comparison with the inserted literal is false if the domain has rounded it. `CREATE TABLE AS` with `coalesce` stores an unrounded element.

## Cause

`FindPolymorphicType` removes the domain of the elements, and `SelectCommonValueType` removes its modifier.

## Fix

The common type keeps the modifier. An untyped argument gets the domain if that has a modifier, and a
[new definition](bug-stored-definition-skips-element-domain.md) stores the rounded literal.

## Failed attempts

None.

## Cost

None.

## Tests

`drivers/untyped_operand_of_domain_array_ignores_domain`, `querycheck/stored_operand_of_domain_array_ignores_domain`.
