# A PL/pgSQL expression read an old snapshot

## Found by

An independent model tester (routines).

## Symptom

`routines/applied_index_never_advances_in_routine` and `routines/simple_expression_reads_catalog_of_previous_statement`.

## Cause

An expression without a query began a statement only if it called a user's routine.

## Fix

As in PostgreSQL, every expression that is not immutable begins one, unless its routine is `STABLE` or `IMMUTABLE`.

## Failed attempts

None.

## Cost

A nested statement for each such expression; not measured.

## Tests

The reproductions.
