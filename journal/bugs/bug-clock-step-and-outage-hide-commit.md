# A clock step together with an outage hides an expired commit

## Found by

The author of [the comparison by uptime](bug-clock-step-between-prepares-hides-commit.md).

## Symptom

A group prepares a branch while its clock is ahead, and then has no primary. The step and the outage both exceed the margin.
After the other group's commit has expired, `fleet reconcile --after-restore` rolls back the branch.

## Cause

The prepare is newer than the deleted outcome both by the wall clock and by the uptime.

## Fix

An undecided payment is too old in two more cases:

- A group can have deleted an outcome, and the prepare's time plus its age by uptime is in the future by more than the margin. Its clock was then ahead.
- The time of its own group's newest deleted outcome, plus the uptime from there to the prepare, precedes a deleted outcome. No later step or outage changes that sum.

[A limit on the age of the prepare](bug-slow-clock-and-outage-hide-commit.md) covers every outage below half of the retention. One case stays open: the outage is longer,
and a clock error equals it to within half of the retention.

## Failed attempts

None was built for that case, because no comparison of times can succeed. In a second history the deleted outcome has another gid, and the branch is prepared later, with a correct
clock. The groups store the same rows, and the manual promises a rollback. A fix must keep every committed gid, or exchange a logical time between the groups.

## Cost

An undecided payment is only reported if its group was without a primary for about the retention between its newest deleted outcome and the prepare.

## Tests

`payments/clock_step_and_outage_hide_commit`, `payments/clock_step_and_longer_outage_hide_commit` and `payments/reconcile_rolls_back_after_outcomes_expire`.
`payments/clock_step_equal_to_outage_hides_commit` is open.
