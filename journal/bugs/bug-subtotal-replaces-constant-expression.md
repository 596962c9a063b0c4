# A subtotal replaced a constant expression with NULL

## Found by

An independent model tester (differences from release 0.2.0).

## Symptom

With `upper('usd')` as a key of `ROLLUP`, the output `'total in ' || upper('usd')` was NULL in the total. PostgreSQL 15 and release 0.2.0 return its text.

## Cause

`ReplaceGroupKeys` exempted only plain constants. Release 0.2.0 made each literal a separate parameter, which `ExpandGroupingSets` now prevents.

## Fix

`MatchSetKey` does not match an expression that PostgreSQL folds to a constant. That includes `IMMUTABLE` routines, parameters of the statement, and
a `CASE` whose columns are unreachable. The output that is the key itself is still NULL.

## Failed attempts

Testing only `IsImmutable` missed routines and `text || integer`, which the analyzer marks as stable.

## Cost

Each repetition of a key is folded once more; not measured. Results that depend on PostgreSQL's plan are
[documented differences](../../docs/postgresql-differences.md).

## Tests

`releases/subtotal_replaces_constant_expression`, and `src/sql/testing/scripts/grouping_keys.sql`.
