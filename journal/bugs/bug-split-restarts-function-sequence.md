# A split restarts a sequence that a function uses

## Found by

An independent model tester (migration).

## Symptom

The target issued used ids again.

## Cause

A sequence with a column outside the moved tables was omitted, and `pg_depend` does not show a call in a function's text.

## Fix

A sequence is also divided if no column owns it, or if a function names it. Dividing every sequence was rejected: it locks and changes those of unrelated tables. An owned sequence of a table that stays is still omitted if only a client uses it for moved rows.

## Cost

More sequences get a doubled increment.

## Tests

`migration/split_restarts_sequence_used_by_function`.
