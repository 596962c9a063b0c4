# `$1 BETWEEN` bounds of two types was rejected

## Found by

An independent model tester (clients), and the generator of `tests/differential/test_literals_and_parameters.py`.

## Symptom

42P08: `clients/parameter_between_two_types_is_rejected`.

## Cause

Each comparison inferred a type for the parameter.

## Fix

A later comparison uses the type that an earlier one has inferred, also after the constants of an `IN` list.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction, and `parameter_literals.sql`.
