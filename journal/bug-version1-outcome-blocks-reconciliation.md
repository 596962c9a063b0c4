# An expired outcome of release 0.1.0 blocks a reconciliation

## Found by

An independent model tester (restore, reconciliation and dump fixes).

## Symptom

The newest deleted outcome of a group is from release 0.1.0, and precedes `upgrade finalize` by more than the retention. Another group has deleted a later one.
`fleet reconcile --after-restore` reports a new undecided payment as too old, without a clock step or a long outage.

## Cause

`minimum_snapshot_times` in `ReconcileFleet` adds the uptime to the time of that outcome, but the uptime starts at the finalization.

## Fix

The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`payments/version1_outcome_blocks_reconciliation` is open.
