# A `STABLE` function with optional filters is nine times slower

## Found by

An independent model tester (access).

## Symptom

Each call scanned thousands of rows with the cached plan, and was then planned by cost. No release had this bug.

## Cause

Only the values of the first call were planned early, and learned plans were off.

## Fix

A query whose result does not depend on the order of its rows follows the history again. See [the row order of reopened subplans](../decisions/stable-row-order.md#functions).

## Cost

None.

## Tests

`queries/stable_function_restarts_at_every_call`.
