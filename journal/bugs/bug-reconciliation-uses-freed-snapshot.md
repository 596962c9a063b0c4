# `fleet reconcile` crashed during a long decision phase

## Found by

An independent model tester (change stream).

## Symptom

SIGSEGV after a multiple of 60 s, with no report; the remaining branches stayed prepared.

## Cause

The command destroyed its snapshots before it applied the decisions, while their [keepalive threads](bug-reconciliation-loses-snapshot.md) held references.

## Fix

Each thread shares the ownership of its snapshot, and the command ends the threads before it applies the decisions.

## Failed attempts

None.

## Cost

None.

## Tests

`payments/long_decision_phase_crashes_reconciliation`; `SnapshotKeepaliveTest.RetainsSnapshotUntilThreadEnds`.
