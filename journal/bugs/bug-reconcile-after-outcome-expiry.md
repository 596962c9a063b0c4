# `fleet reconcile` rolled back a payment whose commit had expired

## Found by

An independent model tester (payments).

## Symptom

On a restored copy with a longer retention than its source, `--after-restore` rolled back the second branch of a committed payment
(`payments/reconcile_rolls_back_payment_with_expired_outcome`). A high `--maximum-age-seconds` did the same.

## Cause

The command compared a prepare's age with the current retention, not with what had been deleted.

## Fix

From format version 3, each deletion of outcomes also stores the newest deleted decision time, in the same log record. A payment with an
earlier prepare is only reported, whatever the options are. The time has a margin for other groups' clocks: an hour, or half of the
retention. The row also says since when deletions are recorded. An undecided payment from before that is rolled back only with an explicit
`--maximum-age-seconds`: 0.2.0 stored neither its deletions nor its retention, so an expired commit and a branch that never existed leave
the same rows.

## Failed attempts

An independent model tester (fleet fixes) broke the first fix twice. It took an absent row for proof that nothing was deleted, which is
wrong for a repository of 0.2.0 (`payments/reconcile_misses_outcome_deleted_by_previous_release`). It chose the newest outcome by uptime, so
a backward clock step lowered the bound (`payments/clock_step_lowers_outcome_expiry_bound`). The bound is now a maximum.
[A later fix](bug-clock-step-hides-expired-commit.md) covers a step before the decision or its deletion.

Another independent model tester (backup fixes) showed that 0.1.0 deletes outcomes without storing an uptime, by which the second fix
recognized earlier deletions (`payments/reconcile_misses_outcome_deleted_by_first_release`). A prepare or a group of format version 1 now
needs the option too. [A later fix](bug-reconcile-in-partly-upgraded-fleet.md) covers a fleet that is upgraded one group at a time.

## Cost

One row in keyspace 8. A prepare in the last hour of the retention can already be reported as too old. `--after-restore` needs
`--maximum-age-seconds` for a point from before an upgrade was finalized, or up to an hour after.

## Tests

The reproduction, and `test_maximum_age_does_not_override_a_deleted_outcome`.
