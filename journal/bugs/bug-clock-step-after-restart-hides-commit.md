# A restart and a backward clock step hide an expired commit

## Found by

An independent model tester (clock steps).

## Symptom

A primary restarts, and its clock steps back, between the prepares and the commit.
`fleet reconcile --after-restore --maximum-age-seconds` rolls back a branch of a payment whose commit has expired.

## Cause

A restored prepare has no monotonic time, so the decision gets its `prepared_at`, which precedes the other prepare.

## Fix

[The comparison by uptime](bug-clock-step-between-prepares-hides-commit.md).

## Failed attempts

None was made.

## Cost

See that fix.

## Tests

`payments/clock_step_after_restart_hides_commit`.
