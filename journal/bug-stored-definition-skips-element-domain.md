# A stored definition does not round a literal beside an array of a domain

## Found by

An independent model tester (review of cascade, partition and coercion fixes).

## Symptom

The default `'{1}'::amount[] || '{2.222}'` gives 2.222, also to the existing rows of `ADD COLUMN`. A query and PostgreSQL 15 give 2.22.

## Cause

`UnifyPolymorphicArguments` [keeps the conversions of earlier releases](bug-domain-array-untyped-operand.md) in a stored definition.

## Fix

None; the bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`regressions/stored_definition_skips_element_domain` (open).
