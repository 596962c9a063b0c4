# An unevaluated literal skips the check of a nested domain

## Found by

An independent model tester (types).

## Symptom

An `UPDATE` of no rows accepts an array or row literal that violates the domain of an element or field. PostgreSQL gives 23514.

## Cause

The domain is checked during evaluation, not during the input of the literal.

## Fix

In release 0.3.0: Analysis runs the constraints if they are immutable and call no routine. The bug is open for the others, and in a stored definition. Evaluation still checks all.

Since 0.4.0: analysis collects the other checks of a statement in `literal_checks`, which run once when its execution starts.
DDL runs them after it has analyzed a definition. So do `PREPARE`, `CREATE FUNCTION` and `CREATE TABLE AS ... WITH NO DATA`.
An array operator gives an untyped operand the element domain of the others; it did so only for a domain with a type modifier.

## Failed attempts

None was made for the others, which need a session.

## Cost

A simple query with such a literal does not share its plan with other values.

## Tests

`drivers/unevaluated_literal_skips_nested_domain_check`; `drivers/unevaluated_literal_skips_routine_domain_check`.
`types/definition_skips_routine_domain_check`. `types/unexecuted_query_skips_routine_domain_check` and
`types/compared_literal_skips_element_domain_check`.
