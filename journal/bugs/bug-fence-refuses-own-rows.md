# The fence of a split fails for the target's own rows

## Found by

An independent model tester (leads).

## Symptom

Every write of the target's own rows failed with 42703, or with 42702 if the filter had a column named `found`.

## Cause

The function took its columns from the fenced side's replica identity, and let PL/pgSQL variables conflict with them.

## Fix

It evaluates the filter on the whole row, with `#variable_conflict use_column`. `start` also checks the target's identity, which the return needs.

## Tests

`migration/fence_refuses_own_rows_of_target`.
