# `EXECUTE` in a `STABLE` function keeps the parameters of every call

## Found by

An independent model tester (access).

## Symptom

15,000 calls with a parameter of 20 kB filled a budget of 256 MB. No release had this bug.

## Cause

Each dynamic text had a new plan, and the caller kept a copy of the first parameters of each plan.

## Fix

Nothing is stored for a call any more.

## Cost

None.

## Tests

`queries/dynamic_query_in_stable_function_exhausts_memory`.
