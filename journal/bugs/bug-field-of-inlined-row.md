# A field of a SQL function's row kept the set of another field

## Found by

An independent model tester (SQL fixes).

## Symptom

`(make_pair(2, generate_series(1, 3))).a` returned three rows. PostgreSQL returns one.

## Cause

The call was inlined only if its body omitted the set, and never if the body was a row without a cast.

## Fix

Such a call is inlined if its body is a row constructor.

## Failed attempts

The same inlining without the comparison of type modifiers and collations [omitted rows and writes](bug-field-selection-ignores-modifier-and-collation.md) that PostgreSQL has.

## Cost

None.

## Tests

`sqlcheck2/field_of_inlined_row_keeps_unused_set`.
