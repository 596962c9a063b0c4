# A backward clock step between two prepares hides an expired commit

## Found by

An independent model tester (clock steps).

## Symptom

The clock steps back once, and the branch that is prepared after the step commits.
`fleet reconcile --after-restore --maximum-age-seconds` rolls back a branch of a payment whose commit has expired.

## Cause

`ComputeDecisionTime` ignores only the steps since its own prepare, so the bound of the deleted outcomes precedes the other prepare.

## Fix

Open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`payments/clock_step_between_prepares_hides_commit` is open.
