# The cached plan of equal calls reorders its groups

## Found by

An independent model tester (plans), with a join. A developer found the form with wide groups.

## Symptom

Under memory pressure, two equal calls of a function with `GROUP BY` and `LIMIT` returned different groups.

## Cause

Only a plan by cost had a stable order. A call kept its cached plan if it read too few rows for a restart, or if the estimate of a join missed a house account.

## Fix

Such a call runs a second cached plan, which follows the same rules and has a stable order. It is compiled once. Watching the cost instead would let concurrent commits select the plan.

## Cost

Up to 4 microseconds for each call with a join or `GROUP BY`.

## Tests

`queries/memory_pressure_changes_groups_of_cached_plan` and `queries/house_account_keeps_unstable_cached_plan`.
