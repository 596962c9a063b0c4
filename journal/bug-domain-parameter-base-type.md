# A parameter for a domain is rounded in one use only

## Found by

An independent model tester (clients).

## Symptom

One statement inserts `$1` into a column of a domain over `numeric(18, 2)`, and debits and credits it. With 7.125, the balances gain 0.01.

## Cause

`StatementBuilder::Coerce` gives an untyped parameter the base type without its modifier. PostgreSQL gives it the domain, and rounds once at Bind.

## Fix

None; the bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`drivers/domain_parameter_is_rounded_in_one_use_only`.
