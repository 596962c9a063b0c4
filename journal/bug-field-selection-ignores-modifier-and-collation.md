# The selection of a field omits calls that PostgreSQL evaluates

## Found by

An independent model tester (SQL fixes).

## Symptom

`(f(a, g())).a` omits the rows or writes of `g` if the field and `a` differ in type modifier or collation. The part that aa11db0f had caused is undone.

## Cause

`FindConstructorField` compares the field after its conversion, and does not distinguish `"C"` from the default collation.

## Fix

None. The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`equivalence/field_selection_ignores_modifier_and_collation` (open).
