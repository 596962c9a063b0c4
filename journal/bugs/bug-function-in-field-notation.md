# A function call in field notation fails

## Found by

A model that read the manual and the journal.

## Symptom

`account.get_number` gives 42703. PostgreSQL calls `get_number(account)`.

## Cause

The notation is not implemented.

## Fix

None; the bug is open. A stored definition binds a routine by replacing its name, which this notation does not permit, so views would need another binding.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`recorded/function_in_field_notation_is_unknown`, marked `open`.
