# Each evaluation of a parameter repeats its domain check

## Found by

An independent model tester (protocol fixes).

## Symptom

A check that writes a row writes it twice. One that reads the target table refuses the statement's second row with 23514. PostgreSQL 15 checks once.

## Cause

A reference to the parameter still checks the constraints after [the check at Bind](bug-unevaluated-parameter-skips-domain-check.md).

## Fix

A reference repeats only immutable constraints that call no routine. `Portal::CheckChangedDomains` checks a parameter again if DDL has changed its
domains before the statement got its locks.

## Failed attempts

None.

## Cost

A simple query with a quoted literal of such a domain does not share its plan with other values.

## Tests

`drivers/parameter_repeats_domain_check`. `drivers/waiting_parameter_skips_added_domain_check` guards the second check.
