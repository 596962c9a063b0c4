# Grouping sets gave wrong values for a USING column or a whole row

## Found by

An independent model tester (SQL fixes).

## Symptom

With `GROUP BY p.id, ROLLUP (p.amount)`, a converted or `FULL JOIN` column of `USING (amount)` kept its value in the subtotal, and the whole
row `p` lost its field.

## Cause

A computed `USING` column was compared with the keys as a slot, and a whole row as a list of columns. PostgreSQL does the opposite.

## Fix

With grouping sets, each computed `USING` column is replaced by its definition first. A whole row [keeps its values](bug-grouping-set-rejects-field-of-whole-row.md).
A subquery that depends on a nullable key fails with 0A000.

## Failed attempts

Refusing the whole row made views of 0.2.0 unreadable.

## Cost

Such a subquery also fails in an existing view.

## Tests

`sqlcheck2/grouping_set_ignores_definition_of_using_column` and `sqlcheck2/grouping_set_changes_whole_row_or_subquery`.
