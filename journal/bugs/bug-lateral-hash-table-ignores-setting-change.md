# The hash table of a lateral subquery ignores a changed setting

## Found by

An independent model tester (plans).

## Symptom

A statement that set the tenant for each outer row returned the rows of the first tenant for the second.

## Cause

Only the separately planned subqueries counted as correlated. A lateral subquery is part of the plan of its join.

## Fix

The planner records the root of every query with outer slots. See [the decision](../decisions/settings-and-statement-caches.md).

## Cost

Such a table is built again when a setting that it reads changes.

## Tests

`queries/lateral_hash_table_ignores_setting_change` and `queries/correlated_subplans_follow_setting_changes`.
