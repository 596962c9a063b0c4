# A volatile call preceded a false condition without columns

## Found by

An independent model tester (routines).

## Symptom

`routines/volatile_call_precedes_false_uncorrelated_condition`: `WHERE pay(key) AND NOT EXISTS (...)` paid twice.

## Cause

The planner tested conditions without columns first only if `FROM` had side effects, or if the plan was chosen by cost.

## Fix

It also does so if `WHERE` is volatile, as PostgreSQL does.

## Failed attempts

None.

## Cost

One more evaluation of those conditions; not measured.

## Tests

The reproduction.
