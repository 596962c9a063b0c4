# The run cache hid one error and reported another

- **Found by:** an independent model tester (SQL). No release had the bug.
- **Symptom:** A subquery in a window function's argument failed for one row, and the query answered without that row. A query failed with 42P01 for an output of a row that no lookup read.
- **Cause:** [The run cache](bug-window-view-is-recomputed-for-each-row.md) discards an error while it stores a run. The planner looked for subqueries, which then resume after the failed row, only in the outputs and `HAVING`. The cache discarded only the classes 22, P0 and 21000.
- **Fix:** A query is not cached if it has a subquery in an expression above its grouping, in an aggregate, or in the `WHERE` clause of a grouping whose plan streams its input. The first version excluded every grouping's `WHERE`, and a second tester measured 3.2 s instead of 0.13 s with `EXISTS` there. A hashed grouping evaluates that clause before its first row, which the first request has already received. The cache discards every error except those of the connection, the transaction, a resource or the storage.
- **Cost:** Those views are computed again for each outer row, as in release 0.4.0. A function that raises one of the excepted codes itself, for an unread row, still fails the query.
- **Test:** `queries/run_cache_hides_error_of_window_argument`, `run_cache_restarts_failed_subquery`, `run_cache_refuses_grouping_with_semi_join` and `run_cache_reports_error_of_unread_row`.
