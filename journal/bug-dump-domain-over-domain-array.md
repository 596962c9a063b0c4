# A dump loses an expression on a domain over a domain array

## Found by

An independent model tester (domains).

## Symptom

The restore of a generated column or partial index fails with 42P17 if it reads a domain over an array of a domain with a constraint.

## Cause

The dump casts the operand to its base type. That cast checks the elements again, and the check is not immutable.
Without a constraint, an index still refuses the cast to a domain.

## Fix

None: the bug is open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`schema/dump_loses_expression_on_domain_over_domain_array`, marked `open`.
