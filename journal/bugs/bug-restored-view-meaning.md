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

The first fix expanded only a lone `*`, and enclosed the other queries with stars. Such a view was read-only after a restore, or missing if it had a `CHECK OPTION`
(`schema/dump_loses_updatable_view_with_renamed_star`, found by an independent tester of the fix). Every star of a query of one relation is now expanded,
and a sort key that equals a new output name is qualified.

## Cost

A view that needs the enclosing query is not updatable after a restore. An updatable view needs it only if one name is its table's alias, a sort key and a new output name.
Printing a view parses it once more, and analyzes it once for each star; not measured.

## Tests

The reproductions, and `test_differential_restored_views.py`.
