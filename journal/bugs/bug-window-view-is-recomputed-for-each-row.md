# A view with a window is computed again for each outer row

## Found by

An independent model tester (schema).

## Symptom

A correlated `EXISTS` needed minutes if one partition of the window had 100,000 rows. Release 0.3.0 needed 0.3 s.

## Cause

The correlated condition was pushed below the window, and nothing kept the result for a repeated key. A grouped view had the same cost.

## Fix

A run cache above the view stores a long run when its key recurs, in a hash table by the remaining equalities. Two options were rejected. `Memoize` replays a whole run, which is still quadratic. An adaptive lookup would plan the view twice, although planning changes its tree, and both plans would share their slots.

## Cost

A long run is computed twice. After 32 spill files, further runs are not stored.

## Tests

`queries/window_view_is_recomputed_for_each_row`, and `test_random_reconciliations` in `tests/differential/test_differential_thresholds.py`.

## Open

`queries/window_view_with_subquery_is_recomputed`. The cache discards the error of an output, and the failed subquery's hash tables and WITH queries would then resume after the failed row. Raising that error instead would fail a query that never
reads the row. A fix must reset those operators, or store the error in them.

Resetting them was built and reverted. An independent model tester (SQL) showed that storing a run then evaluates a correlated subquery for every row, also if the lookups read only the first: five lookups took over 6 s instead of 0.06 s
(`queries/run_cache_evaluates_subquery_for_unread_rows`). A fix also needs a bound on the cost of storing a run.
