# The written join order multiplied lateral side effects

## Found by

An independent model tester (sqlcheck).

## Symptom

A `DELETE` removed 40 rows instead of 2, and a function posted 50 payments instead of 2:
`sqlcheck/indirect_target_join_repeats_lateral_item`, `sqlcheck/lateral_function_runs_for_rows_that_join_rejects`. Release 0.2.0 passes
both.

## Cause

The fix of [the repeated lateral call](bug-repeated-lateral-side-effect.md) used only the join order. An input before the item repeats its
runs, and one after it cannot reject rows, so neither position is right.

## Fix

The inputs that the item reads come first, then those that can reject their rows, then the item. Its rows are stored until the first group
has another row. A left join is divided so that other inputs can come between its sides. An item that is written earlier and joined with the
first group can still drive that group through an index, and its duplicates then repeat the run, as in 0.2.0 and in some plans of
PostgreSQL.

## Failed attempts

Considered and not built: always starting with the inputs that the item reads would scan a whole table for `batch JOIN payments, LATERAL
...`.

## Cost

A selecting item that is written after the lateral item, and is no unique lookup or `IN` subquery, cannot drive an index of the table that
it filters, so that table is scanned. Speed: not measured.

## Tests

`lateral_side_effects.sql`, and the two reproductions.
