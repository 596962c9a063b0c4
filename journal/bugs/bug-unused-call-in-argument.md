# An unused aggregate, set-returning call or row field in an argument was evaluated

## Found by

An independent model tester (querycheck).

## Symptom

`get_first(7, sum(nextval('numbers')))` consumed numbers, and `get_first(7, generate_series(1, 3))` returned three rows where PostgreSQL returns one.
A function that read one field of `ROW(nextval(...), nextval(...))` consumed two numbers.

## Cause

The analyzer adds such a call to its query and leaves a slot in the argument. The slot is not volatile, so the function was not inlined, and nothing removed
a call without readers. A field selection evaluated its whole row constructor.

## Fix

The planner inlines a call that reads such a slot, and keeps the result only if a reference has disappeared. It then removes the calls that have lost
their last reader. A field of a constructor with such a slot or a volatile field is reduced to that field.

## Failed attempts

Removing every call whose reference constant folding removes also matched PostgreSQL for `NULL + generate_series(1, 3)`. But it lost the rows of
`(NULL::jsonb)[generate_series(1, 3)]`, because a subscript is a strict call only here. The removal therefore excludes subscripts and
the comparisons that stand for an array of `IN`.

## Cost

A simple query that passes both a literal and such a call to an inlinable function is planned for each literal. Speed: not measured.
A volatile aggregate inside an unused window call is still evaluated.

## Tests

`querycheck/unused_aggregate_or_set_argument_is_evaluated`, `querycheck/unused_field_of_argument_is_evaluated`,
`querycheck/null_operand_keeps_set_returning_call`, `querycheck/null_comparison_keeps_set_returning_call` and `unused_call_arguments.sql`.
