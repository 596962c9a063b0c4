# A join runs volatile calls past its `LIMIT`

## Found by

An independent model tester (executor). It was a lead from reading.

## Symptom

With a spilled hash table, a join read all remaining outer rows at its 1,000th, and so called `nextval` or locked rows beyond the `LIMIT`. With the tests' thresholds, `LIMIT 20` made 600 calls.

## Cause

The sort of the outer rows saves random reads of the spill file, and ignored their side effects.

## Fix

A join whose outer input has side effects does not sort it.

## Cost

Such a join reads one block of the spill file for each outer row.

## Tests

`test_join_with_a_spilled_table_stops_its_side_effects_at_the_limit`.
