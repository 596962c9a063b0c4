# Each evaluation of a parameter repeats its domain check

## Found by

An independent model tester (protocol fixes).

## Symptom

A check that writes a row writes it twice. One that reads the target table refuses the statement's second row with 23514. PostgreSQL 15 checks once.

## Cause

A reference to the parameter still checks the constraints after [the check at Bind](bug-unevaluated-parameter-skips-domain-check.md).

## Fix

Open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`drivers/parameter_repeats_domain_check` is open.
