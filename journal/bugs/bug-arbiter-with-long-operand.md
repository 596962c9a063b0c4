# ON CONFLICT did not find a partial index whose predicate has a long operand

## Found by

An independent model tester (queries).

## Symptom

`ON CONFLICT ... WHERE body -> 'payment' ->> 'state' = 'open'` gave 42P10 for an index with an `IN` list on that expression.

## Cause

`IN` and `BETWEEN` bind a long operand with `kLet`, which the proof of implication cannot read.

## Fix

The selection of arbiters tries a second proof with the operands substituted.

## Failed attempts

None.

## Cost

Scans do not use the second proof.

## Tests

`queries/arbiter_predicate_with_long_operand_is_not_implied`.
