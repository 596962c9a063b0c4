# A comparison reads a USING column that its grouping set omits

## Found by

An independent model tester (grouping sets and function indexes).

## Symptom

After a `RIGHT JOIN` of `text` and `varchar` with `USING (currency)`, `GROUP BY id, ROLLUP (currency) HAVING currency = 'USD'` also returns the subtotal. Release 0.2.0 does not, so its view changes at the upgrade.

## Cause

`MergeUsingColumns` (src/sql/analyzer/from_analyzer.cc) records the type of the right input. `MatchSetKey` then distinguishes the compared operand from the key, and reads the input through the grouped primary key.

## Fix

`MergeUsingColumns` records the type of the left input, as PostgreSQL selects it. It marks no domain, no conversion between `char` and another type,
and no input that keeps its type. `MergeRelabelings` skips the operand of `CASE`.

## Failed attempts

None.

## Cost

An unmarked column is again [one key with its input](bug-converted-using-column-in-grouping-sets.md), as in release 0.2.0.

## Tests

`equivalence/omitted_right_join_key_keeps_value`, `equivalence/omitted_domain_key_keeps_value`.
