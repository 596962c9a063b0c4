# A clock step before finalization hides an expired commit

## Found by

An independent model tester (reconciliation and change stream fixes).

## Symptom

A group prepares while its clock is ahead, and is finalized after the commit in another group has expired. `--after-restore --maximum-age-seconds` rolls back its branch.

## Cause

`StorePrepareUptimes` runs only from group format 3, so the age of that prepare counts from the finalization.

## Fix

Open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`payments/clock_step_before_finalization_hides_commit` is open.
