# Equal calls of a function keep an unselective index

## Found by

An independent model tester (plans).

## Symptom

2,000 calls for a large merchant needed over 10 s instead of under 1 s. No release had this bug.

## Cause

The first decision was repeated however much it had read.

## Fix

With competing indexes, each such call is planned by cost. See [the row order of reopened subplans](../decisions/stable-row-order.md#functions).

## Cost

See there.

## Tests

`queries/repeated_call_keeps_unselective_plan`.
