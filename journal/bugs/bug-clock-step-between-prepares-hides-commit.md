# A backward clock step between two prepares hides an expired commit

## Found by

An independent model tester (clock steps).

## Symptom

The clock steps back once, and the branch that is prepared after the step commits.
`fleet reconcile --after-restore --maximum-age-seconds` rolls back a branch of a payment whose commit has expired.

## Cause

`ComputeDecisionTime` ignores only the steps since its own prepare, so the bound of the deleted outcomes precedes the other prepare.

## Fix

`fleet reconcile` also compares ages by group uptime, which uses no wall clock. Each group stores the uptime of its open prepares and of its newest
deleted outcome. A prepare that is older than any group's newest deleted outcome, less the margin, is only reported.
[A step together with a long outage](bug-clock-step-and-outage-hide-commit.md) needs further checks.

## Failed attempts

None was built. Refusing a prepare from the future helps only until the clock reaches its time. Deriving the decision's time from the deletion's time
makes every prepare of an old restore point too old.

## Cost

One row and one field in keyspace 8. A group that has a prepare, or has ever deleted a gid outcome, logs its uptime once a minute, and reads its prepares then.

## Tests

`payments/clock_step_between_prepares_hides_commit`.
