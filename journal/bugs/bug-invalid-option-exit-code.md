# An invalid option did not exit with code 1

## Found by

A model tester of an earlier release.

## Symptom

`earlier/invalid_option_exit_code`. The message also named 0 as a valid value.

## Cause

`main` returned the codes of CLI11, and used its check for floating-point numbers.

## Fix

Every parse error exits with 1, and `CheckPositiveInteger` has its own message.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction.
