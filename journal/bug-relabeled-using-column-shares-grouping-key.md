# A USING column of two type modifiers is one grouping key with its input

## Found by

An independent model tester (SQL fixes).

## Symptom

Over `varchar(3)` and `varchar(5)`, `ROLLUP (p.currency, currency)` keeps `currency` in the subtotal. PostgreSQL gives NULL.

## Cause

Not confirmed. The `USING` column appears to share the slot of its input, where PostgreSQL has a separate expression.

## Fix

None. The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`equivalence/relabeled_using_column_shares_grouping_key` (open).
