# A function call in field notation fails

## Found by

A model that read the manual and the journal.

## Symptom

`account.get_number` gives 42703. PostgreSQL calls `get_number(account)`.

## Cause

The notation is not implemented.

## Fix

`alias.function` fails with 0A000 if a visible user-defined function of that name takes a row. The notation itself needs a feature: a stored definition binds a routine by replacing its name,
and the binding of an index finds calls by their syntax. `(row).function` and built-in functions still give 42703.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`queries/function_in_field_notation_is_unknown`, which now expects 0A000 instead of the call.

## Second form

An independent model tester (SQL) found that `pay.amount` returned the parameter of a function `pay`, although a relation had the alias `pay` and a function `amount` took its row. That now fails with 0A000 too. Test: `queries/parameter_hides_function_in_field_notation`.

That refusal first ignored the row's type, so a function on any other table stopped a routine that worked in 0.4.0, as another independent model tester found. It now needs a parameter that accepts this row, also a polymorphic one,
and omits PL/pgSQL unless it prefers columns. Test: `queries/unrelated_row_function_refuses_qualified_parameter`.

A third tester found both directions incomplete: a function with further required parameters caused the refusal, and one that takes the row by a coercion did not. `CanTakeRow` now has both rules, and refuses where it is unsure.
Tests: `queries/uncallable_function_refuses_qualified_parameter` and `queries/parameter_hides_coerced_field_notation`.
