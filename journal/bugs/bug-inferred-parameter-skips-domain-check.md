# Bind does not check the domain of a parameter without a declared type

## Found by

A model's comparison with PostgreSQL 15, during the review of [the check at Bind](bug-unevaluated-parameter-skips-domain-check.md).

## Symptom

`UPDATE payments SET amount = $1 WHERE false` succeeds although `$1` violates the domain of `amount`. PostgreSQL gives 23514. The value is not stored.

## Cause

The inferred type of the parameter is the domain's base type, so only its evaluation checks the constraints.

## Fix

[The domain is inferred](bug-domain-parameter-base-type.md).

## Failed attempts

None.

## Cost

None.

## Tests

`drivers/inferred_parameter_skips_domain_check`.
