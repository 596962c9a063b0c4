# A prepared statement infers its parameter types again after DDL

## Found by

An independent model tester (clients).

## Symptom

`INSERT ... VALUES ($1, $1)` fails with 42P08 after one of its columns is widened, and `f($1)` with 42725 after `f` is overloaded.

## Cause

`PreparedStatement::UpdatePlan` uses the fixed types only if a compilation without them succeeds.

## Fix

If inference fails, the statement is compiled with its fixed types.

## Failed attempts

None.

## Cost

None.

## Tests

`drivers/prepared_statement_infers_parameter_types_again`.
