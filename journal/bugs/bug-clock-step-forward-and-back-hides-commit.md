# A clock that is ahead during one prepare hides an expired commit

## Found by

An independent model tester (clock steps).

## Symptom

The clock steps forward before the second prepare, and back before the first branch commits.
`fleet reconcile --after-restore --maximum-age-seconds` rolls back a branch of a payment whose commit has expired.

## Cause

The second branch's `prepared_at` exceeds the bound of the deleted outcomes.

## Fix

[The comparison by uptime](bug-clock-step-between-prepares-hides-commit.md).

## Failed attempts

None was made.

## Cost

See that fix.

## Tests

`payments/clock_step_forward_and_back_hides_commit`.
