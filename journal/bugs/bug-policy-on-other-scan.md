# A role's own policy ran on another table's hidden rows

## Found by

An independent model tester (sqlcheck).

## Symptom

14 queries recovered another tenant's PIN: `sqlcheck/own_policy_runs_before_joined_table_policy`. Release 0.2.0 passes.

## Cause

A policy without a column ran on the first scan of the join, where it had the same `security_level` as the protecting policy.

## Fix

Every node of a policy, or of a written barrier view's condition, has a `guarded_slot`. The join planner keeps it with the input that has
that slot.

## Failed attempts

None.

## Cost

A false policy without a column no longer stops a join at its first scan. Not measured.

## Tests

`tallydb_hidden_rows.sql`, and the reproduction.
