# The selection of a field omits calls that PostgreSQL evaluates

## Found by

An independent model tester (SQL fixes).

## Symptom

`(f(a, g())).a` omits the rows or writes of `g` if the field and `a` differ in type modifier or collation. The part that aa11db0f had caused is undone.

## Cause

`FindConstructorField` compared the field after its conversion, and did not read the declared collation of the field.

## Fix

An argument keeps its type modifier in an inlined row, the catalog supplies the collation of the field, and a folded constant keeps its collation.

## Failed attempts

None.

## Cost

None.

## Tests

`equivalence/field_selection_ignores_modifier_and_collation` and `unused_call_arguments.sql`.
