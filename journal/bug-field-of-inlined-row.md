# A field of a SQL function's row kept the set of another field

## Found by

An independent model tester (SQL fixes).

## Symptom

`(make_pair(2, generate_series(1, 3))).a` returned three rows. PostgreSQL returns one.

## Cause

The call was inlined only if its body omitted the set, and never if the body was a row without a cast.

## Fix

A call that reads a set or a volatile aggregate is also inlined if its body is a row constructor, which is converted to the result type.

## Failed attempts

None.

## Cost

None.

## Tests

`sqlcheck2/field_of_inlined_row_keeps_unused_set`.
