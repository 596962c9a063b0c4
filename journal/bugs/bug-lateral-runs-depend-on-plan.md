# The join order decided how often a lateral side effect ran

## Found by

An independent model tester (sqlcheck2).

## Symptom

50 payments got 500 entries: `sqlcheck2/later_table_repeats_lateral_call`. A `DELETE` removed 3 rows instead of 12:
`sqlcheck2/repeated_locking_subquery_skips_target_rows`.

## Cause

A nested loop reopened the item for each row of every input before it. A repeated locking subquery skipped the rows that its statement had written.

## Fix

A rule that depends only on the text: the item runs at most once for each combination of rows of its driving inputs (`planner/lateral_order.h`). The
order still follows the cost, so a later join can reject rows first. `Memoize` stores the item's rows by the identities of the driving rows: the
stored key of a table row, and a row number for any other input. The ordering heuristics are removed.

## Failed attempts

[Three](bug-repeated-lateral-side-effect.md) [earlier](bug-lateral-written-order.md) [fixes](bug-lateral-result-reuse.md) chose an order, but an input
must precede the item to reject rows, and follow it not to repeat it. They also aimed at PostgreSQL's count, which changes with its plan.

Reading all rows before the first write was rejected: two workers that claim from one queue would then get the same job.

## Cost

The item's rows are stored, and spill. A driving table is not read from a covering index. A driving view that the plan joins after another input is
read whole. An item written earlier always multiplied a volatile item's runs, until [a later fix](bug-earlier-table-repeats-lateral-call.md). Speed: not measured.

## Tests

The two reproductions, `tallydb_lateral_runs.sql` and `tests/differential/test_lateral_runs.py`. One case of `lateral_side_effects.sql` was replaced:
it expected the 500 calls of the bug, and now expects 50 after `ANALYZE`, as PostgreSQL does.
