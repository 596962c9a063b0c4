# A clock that is behind, together with an outage, hides an expired commit

## Found by

An independent model tester (restore, reconciliation and dump fixes).

## Symptom

A group commits while its clock is two hours behind. The group of the prepared branch has a correct clock, has deleted an outcome, and is down until the commit has expired.
`fleet reconcile --after-restore --maximum-age-seconds` rolls back the branch, although the manual excludes that case.

## Cause

`can_precede_deleted_outcome` in `ReconcileFleet` detects a prepare whose clock was ahead, but not a deleted outcome whose clock was behind.

## Fix

An undecided payment may be rolled back only if no deleted outcome can be newer than its prepares. A deleted outcome is older than the retention under any clock. So once a
deletion is recorded, the age of each prepare by uptime, plus the downtime of its group, must not exceed half of the retention. `EstimateDowntime` takes the downtime from the
wall clock, and omits a lag that the prepare shares with the deleted outcome, as after a restore. [One case](bug-clock-step-and-outage-hide-commit.md) stays open.

## Failed attempts

None.

## Cost

The operator must decide an undecided payment that was prepared for more than half of the retention. For a restore point older than that, the same holds if another group's
outages since its newest deleted outcome are that long, or that outcome is from release 0.1.0 and precedes the finalization by that long.

## Tests

`payments/slow_clock_and_outage_hide_commit`, `payments/clock_step_before_first_expiry_hides_commit` and `payments/reconcile_rolls_back_after_outcomes_expire`.
