# An unevaluated literal skips the check of a nested domain

## Found by

An independent model tester (types).

## Symptom

An `UPDATE` of no rows accepts an array or row literal that violates the domain of an element or field. PostgreSQL gives 23514.

## Cause

The domain is checked during evaluation, not during the input of the literal.

## Fix

None: the bug is open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`drivers/unevaluated_literal_skips_nested_domain_check`, marked `open`.
