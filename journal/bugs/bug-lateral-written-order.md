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

The order follows the cost again, with the exceptions of [the final fix](bug-lateral-result-reuse.md).

## Failed attempts

Joining the inputs in stages and storing the item's rows passed these reproductions, but reused volatile results.

## Cost

That of the final fix.

## Tests

`lateral_side_effects.sql`, and the two reproductions.
