# An aggregate with a state of a user type fails

## Found by

An independent model tester (query results).

## Symptom

A call failed with 42846 if the state was a composite type, and with 22P02 for an enum with an initial value. Release 0.2.0 has this bug too.

## Cause

The catalog attached the definitions of user types to a routine's parameters and result, but not to the state type.

## Fix

It attaches them to the state type too.

## Failed attempts

None.

## Cost

None.

## Tests

`querycheck/aggregate_with_composite_state_fails`.
