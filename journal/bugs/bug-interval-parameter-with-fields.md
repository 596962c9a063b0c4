# `interval $1 day` was zero

## Found by

The generator of `tests/differential/test_literals_and_parameters.py`.

## Symptom

With the value `7`, `now() - interval $1 day` was `now()`. PostgreSQL fails with 42601.

## Cause

The parser library accepts a parameter in place of the literal. Bind read it as seconds, which the cast then truncated to days.

## Fix

An untyped parameter in that position fails with 42601.

## Failed attempts

None.

## Cost

None.

## Tests

`parameter_literals.sql`, and the generator.
