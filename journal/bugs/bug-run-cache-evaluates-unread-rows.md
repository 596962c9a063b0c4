# The run cache fails for a row after the `LIMIT`

## Found by

An independent model tester (plans), in the fix for [window views](bug-window-view-is-recomputed-for-each-row.md). No release had it.

## Symptom

`LIMIT 1` on a view with `price / lag(price)` failed with 22012 for a later row of the partition.

## Cause

Storing a run evaluates the outputs of all its rows.

## Fix

After such an error, the run is passed through. A subquery in the outputs or `HAVING` [starts again](bug-window-view-is-recomputed-for-each-row.md).

## Cost

Those runs and views are computed for each outer row, as in release 0.4.0.

## Tests

`queries/run_cache_evaluates_unread_rows`.
