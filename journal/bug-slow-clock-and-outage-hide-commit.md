# A clock that is behind, together with an outage, hides an expired commit

## Found by

An independent model tester (restore, reconciliation and dump fixes).

## Symptom

A group commits while its clock is two hours behind. The group of the prepared branch has a correct clock, has deleted an outcome, and is down until the commit has expired.
`fleet reconcile --after-restore --maximum-age-seconds` rolls back the branch, although the manual excludes that case.

## Cause

`can_precede_deleted_outcome` in `ReconcileFleet` detects a prepare whose clock was ahead, but not a deleted outcome whose clock was behind.

## Fix

The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`payments/slow_clock_and_outage_hide_commit` is open.
