# The run cache ignores the rows of a hash table

## Found by

An independent model tester (plans), in the fix for [window views](bug-window-view-is-recomputed-for-each-row.md).

## Symptom

With 20 partitions of 10,000 rows, a correlated `EXISTS` on a view with a window was still quadratic.

## Cause

Once the lookup below the window had changed to a hash table, a run had no read cost, and so was not stored.

## Fix

The cost of a run includes the rows that hash tables produce.

## Cost

One increment for each such row.

## Tests

`queries/run_cache_ignores_rows_of_hash_table`.
