# Bind did not check the domain of a parameter

## Found by

An independent model tester (protocol).

## Symptom

`UPDATE payments SET amount = coalesce(amount, $1)` committed although `$1` violated its domain. PostgreSQL gives 23514.

## Cause

Only the evaluation of a reference to the parameter checked the constraints.

## Fix

Bind checks every domain in the type of each parameter, also for NULL. The checks run in a separate statement before the query begins,
so that a check that reads a table does not take the query's snapshot before a lock wait.
[An inferred type](bug-inferred-parameter-skips-domain-check.md) can lack the domain.

## Failed attempts

None.

## Cost

Each Bind of such a parameter compiles and evaluates the constraints once more; the time was not measured.

## Tests

`tests/bugs/drivers/unevaluated_parameter_skips_domain_check.py`.
