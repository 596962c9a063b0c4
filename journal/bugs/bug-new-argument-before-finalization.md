# A new pattern or time zone in a stored expression blocked the return to 0.1.0

## Found by

An independent model tester (upgrade).

## Symptom

Before the finalization, a `CHECK` with `\mEUR\M`, a default with the flag `n` and one with a POSIX time zone were accepted. Under 0.1.0, each
insertion then failed (`upgrade/new_pattern_blocks_return_to_old_release`).

## Cause

The check of a new expression covered functions, types and syntax, but not constant arguments.

## Fix

`HasVersion2Argument` calls the function of 0.1.0 with the constant pattern and flags, and examines a constant zone. A failure gives 55000. An
argument that is computed, or is inside an array literal, is not examined.

## Failed attempts

None.

## Cost

None known.

## Tests

`tests/backup/test_version1_definitions.py`: `test_statement_that_release_1_would_misread_needs_the_finalization`.
