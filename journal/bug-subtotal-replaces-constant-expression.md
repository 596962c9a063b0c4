# A subtotal replaces a constant expression with NULL

## Found by

An independent model tester (differences from release 0.2.0).

## Symptom

With `upper('usd')` as a key of `ROLLUP`, the output `'total in ' || upper('usd')` is NULL in the total. PostgreSQL 15 and release 0.2.0 return its text.

## Cause

`ReplaceGroupKeys` exempts only plain constants. Release 0.2.0 made each literal a separate parameter, which `ExpandGroupingSets` now prevents.

## Fix

None; the bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`releases/subtotal_replaces_constant_expression`.
