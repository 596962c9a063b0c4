# A clock step before finalization hides an expired commit

## Found by

An independent model tester (reconciliation and change stream fixes).

## Symptom

A group prepares while its clock is ahead, and is finalized after the commit in another group has expired. `--after-restore --maximum-age-seconds` rolls back its branch.

## Cause

`StorePrepareUptimes` runs only from group format 3, so the age of that prepare counts from the finalization.

## Fix

An undecided payment with a prepare of an earlier format is too old if any group has recorded the deletion of an outcome.

## Failed attempts

None.

## Cost

The operator must decide such a payment, also with `--maximum-age-seconds`.

## Tests

`payments/clock_step_before_finalization_hides_commit`.
