# A comparison reads a USING column that its grouping set omits

## Found by

An independent model tester (grouping sets and function indexes).

## Symptom

After a `RIGHT JOIN` of `text` and `varchar` with `USING (currency)`, `GROUP BY id, ROLLUP (currency) HAVING currency = 'USD'` also returns the subtotal. Release 0.2.0 does not, so its view changes at the upgrade.

## Cause

`MergeRelabelings` (src/sql/analyzer/grouping.cc) ignores a comparison. `MatchSetKey` then distinguishes its operand from the key, and reads the input through the grouped primary key.

## Fix

None. The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`equivalence/omitted_right_join_key_keeps_value` (open).
