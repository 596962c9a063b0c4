# A parameter for a domain is rounded in one use only

## Found by

An independent model tester (clients).

## Symptom

One statement inserts `$1` into a column of a domain over `numeric(18, 2)`, and debits and credits it. With 7.125, the balances gain 0.01.

## Cause

`StatementBuilder::Coerce` gives an untyped parameter the base type without its modifier. PostgreSQL gives it the domain, and rounds once at Bind.

## Fix

A parameter that has no type yet gets the domain, so its input rounds and checks it.

## Failed attempts

None.

## Cost

As in PostgreSQL, Describe reports the domain, and `VALUES ($1, $1)` for a domain and then its base type fails with 42P08.
A simple query that passes a string to a function for a domain with a modifier is planned for each text. Speed: not measured.

## Tests

`drivers/domain_parameter_is_rounded_in_one_use_only`.
