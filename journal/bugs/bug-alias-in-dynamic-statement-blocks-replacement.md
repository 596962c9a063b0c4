# An alias in a dynamic statement blocks the replacement of a function

## Found by

An independent model tester (SQL fixes).

## Symptom

With `EXECUTE 'SELECT a.f($1) AS f'` in an index's function, replacing `b.f` fails with 55000. A regression of aa11db0f.

## Cause

`CanLiteralCallFunction` counts any name at the end of a literal as an unqualified call.

## Fix

A final name that follows `AS` is not a call.

## Failed attempts

None.

## Cost

None.

## Tests

`equivalence/alias_in_dynamic_statement_blocks_replacement`.
