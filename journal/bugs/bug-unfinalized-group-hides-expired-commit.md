# Reconciliation misses an expired commit of a group that is not finalized

## Found by

It was a known issue without a test. An independent model tester (known issues) reproduced it.

## Symptom

No group is finalized, and a branch is prepared while the clock is ahead by twice the retention. The other group's commit expires. Once the clock has reached the prepare's time, `fleet reconcile --after-restore` rolls the branch back, although `--maximum-age-seconds` equals the retention.

## Cause

A group of format 2 records no deletion of an outcome, so `ReconcileFleet` relies on the wall clock.

## Fix

The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`payments/unfinalized_group_hides_expired_commit` is open.
