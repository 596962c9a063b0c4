# The run cache hid one error and reported another

- **Found by:** an independent model tester (SQL). No release had the bug.
- **Symptom:** A subquery in a window function's argument failed for one row, and the query answered without that row. A query failed with 42P01 for an output of a row that no lookup read.
- **Cause:** [The run cache](bug-window-view-is-recomputed-for-each-row.md) discards an error while it stores a run. The planner looked for subqueries, which then resume after the failed row, only in the outputs and `HAVING`. The cache discarded only the classes 22, P0 and 21000.
- **Fix:** A query is not cached if it has a subquery in an expression above its grouping, in an aggregate, or in the `WHERE` clause of a grouping, which can stream its input. The cache discards every error except those of the connection, the transaction, a resource or the storage.
- **Cost:** Those views are computed again for each outer row, as in release 0.4.0. A function that raises one of the excepted codes itself, for an unread row, still fails the query.
- **Test:** `queries/run_cache_hides_error_of_window_argument`, `run_cache_restarts_failed_subquery` and `run_cache_reports_error_of_unread_row`.
