# A restored view had other columns or another function

## Found by

An independent model tester (schema).

## Symptom

`schema/dump_loses_view_column_names` and `schema/dump_rebinds_view_to_other_overload`.

## Cause

A view's definition was printed without its current column names, and a call without the types that had selected its routine.

## Fix

`system/restorable_text.cc` names the outputs with `AS`, or with an enclosing query where `AS` could change the meaning. It casts the arguments of
overloaded routines, also in policies and checks. As in PostgreSQL, an argument of a polymorphic parameter gets no cast.

## Failed attempts

None.

## Cost

A view that needs the enclosing query is not updatable after a restore. Printing a view parses it once more; not measured.

## Tests

The reproductions, and `test_differential_restored_views.py`.
