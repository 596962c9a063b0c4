# An expired outcome of release 0.1.0 blocks a reconciliation

## Found by

An independent model tester (restore, reconciliation and dump fixes).

## Symptom

The newest deleted outcome of a group is from release 0.1.0, and precedes `upgrade finalize` by more than the retention. Another group has deleted a later one.
`fleet reconcile --after-restore` reports a new undecided payment as too old, without a clock step or a long outage.

## Cause

`minimum_snapshot_times` in `ReconcileFleet` adds the uptime to the time of that outcome, but the uptime starts at the finalization.

## Fix

`minimum_snapshot_times` omits a deleted outcome whose uptime is 0. [The limit on the age of a prepare](bug-slow-clock-and-outage-hide-commit.md) still applies.

## Failed attempts

None.

## Cost

If that outcome is the newest deleted one of its group, [a clock step that equals an outage](bug-clock-step-and-outage-hide-commit.md) of the group is not detected.

## Tests

`payments/version1_outcome_blocks_reconciliation`.
