# Reconciliation treats an early outcome as one of release 0.1.0

## Found by

An independent model tester (reconciliation).

## Symptom

After [a clock step and an equal outage](bug-clock-step-and-outage-hide-commit.md), `--after-restore` rolls back a branch of an expired commit, although its group has deleted
an outcome with a correct clock.

## Cause

`ReconcileFleet` omits a group from `minimum_snapshot_times` if `decision_uptime_bound` does not exceed the current clock margin. That also holds for an outcome
at the first reading of the uptime, and for an early one after an increase of the retention.

## Fix

Only a group that release 0.1.0 has founded is omitted. For such a group, the [general limit](bug-clock-step-and-outage-hide-commit.md) remains.

## Failed attempts

None.

## Cost

The command reads the catalog of each group.

## Tests

`payments/outcome_at_zero_uptime_hides_commit` and `payments/retention_increase_hides_commit`.
