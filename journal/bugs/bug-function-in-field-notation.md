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
