# A stored definition does not round a literal beside an array of a domain

## Found by

An independent model tester (review of cascade, partition and coercion fixes).

## Symptom

The default `'{1}'::amount[] || '{2.222}'` gives 2.222, also to the existing rows of `ADD COLUMN`. A query and PostgreSQL 15 give 2.22.

## Cause

`UnifyPolymorphicArguments` [keeps the conversions of earlier releases](bug-domain-array-untyped-operand.md) in a stored definition.

## Fix

DDL stores the rounded literal, as `'{2.22}'::numeric[]`. That text means the same in every release, and earlier definitions and their dumps
already have a cast. The constraints of the domain are not checked for the literal.

The bug is open for a typed operand: a stored `COALESCE`, `CASE` or `UNION` of `amount[]` and `numeric[]` does not round.

## Failed attempts

None was made for a typed operand. Release 0.2.0 dumps such a view as `COALESCE(fees, default_fees)`, the text of a new one, so a fix changes the rows of a restored view.

## Cost

`ON CONFLICT` analyzes its target again without rounding if no index matches. Storing `'{7.125}' IN (amounts, numbers)` fails with 0A000.

## Tests

`regressions/stored_literal_skips_element_domain`, `querycheck/stored_operand_of_domain_array_ignores_domain`, `drivers/nested_stored_call_loses_element_domain`,
`upgrade/upgrade_rounds_stored_domain_array_operand`; `regressions/stored_definition_skips_element_domain` (open).
