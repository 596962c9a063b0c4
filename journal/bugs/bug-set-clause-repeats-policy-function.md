# A function with a `SET` clause makes a loop repeat the function of a policy

## Found by

An independent model tester (access).

## Symptom

A loop over 40,000 rows needed over 10 s instead of 0.1 s. No release had this bug.

## Cause

The version of the settings rose when the clause was applied and when it was restored, so the loop's query took its settings as changed.

## Fix

The version is part of the state of the settings, and is restored with it.

## Cost

None.

## Tests

`queries/loop_with_set_clause_repeats_policy_function`.
