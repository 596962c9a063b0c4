# A USING column of two type modifiers is one grouping key with its input

## Found by

An independent model tester (SQL fixes).

## Symptom

Over `varchar(3)` and `varchar(5)`, `ROLLUP (p.currency, currency)` keeps `currency` in the subtotal. PostgreSQL gives NULL.

## Cause

The `USING` column shares the slot of its input, where PostgreSQL has a separate expression.

## Fix

A reference to such a column is marked, and grouping sets compare the mark. It keeps the slot, so indexes still apply.

## Failed attempts

None.

## Cost

If only the `USING` column is grouped, an expression that PostgreSQL reduces to its input is NULL in subtotals. PostgreSQL reads an arbitrary input row.

## Tests

`equivalence/relabeled_using_column_shares_grouping_key` and `grouping_keys.sql`.
