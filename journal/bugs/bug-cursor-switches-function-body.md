# An open cursor switched to the new body of a SQL function

## Found by

An independent model tester (drivers).

## Symptom

One result had rows from two definitions of an `IMMUTABLE` function (`drivers/open_cursor_switches_to_replaced_function`).

## Cause

Each call used the newest definition. PostgreSQL inlines such a function when it plans the statement.

## Fix

A call of a SQL function runs the body of its plan. The `EXECUTE` privilege is still that of the newest definition. A PL/pgSQL function, and one with
`SECURITY DEFINER` or `SET`, still switches: an old body must not run as a new owner.
A [later fix](bug-kept-body-calls-replaced-function.md) limits this to bodies that can run entirely in the catalog of the plan.

## Failed attempts

None.

## Cost

None expected; not measured.

## Tests

The reproduction.
