# A correlated WITH query ignores a changed setting

## Found by

An independent model tester (plans).

## Symptom

Two consecutive outer rows with equal correlated values got the same rows, although the tenant had changed.

## Cause

The stored rows depended only on the outer slots.

## Fix

With a stable expression, they also depend on the invocation of the enclosing subquery. See [the decision](../decisions/settings-and-statement-caches.md).

## Cost

In a statement with a volatile function, such a query runs for each outer row, as in PostgreSQL.

## Tests

`queries/correlated_with_query_ignores_setting_change` and `queries/correlated_subplans_follow_setting_changes`.
