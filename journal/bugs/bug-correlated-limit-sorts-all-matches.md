# A correlated `ORDER BY ... LIMIT` sorts all matches for each outer row

## Found by

An independent model tester (plans), in the fix for [outer joins](bug-outer-join-makes-subquery-quadratic.md).

## Symptom

The latest rate of a currency, without an index on the currency, took 3.5 s for 300 outer rows instead of 0.01 s. Release 0.4.0 had that cost unless the subquery had an outer join or its statement a sequence.

## Cause

A hash table on the correlated equality replaced the scan that had the order of the `LIMIT`.

## Fix

An adaptive lookup starts with the ordered scan, and gives its hash table the order of that scan, which can now be backward. Keeping only the scan would be quadratic for rare keys, and an ordered input of the hash table would read the whole table for one outer row. The first version took two scans of a partitioned table's primary key to have one order, although only one merged the partitions; the generated test found that.

Without a `LIMIT`, the left input of an outer join starts with its scan too, so that an `EXISTS` for three outer rows does not hash the whole table.

## Cost

The build sorts its rows.

## Tests

`queries/correlated_latest_row_sorts_all_matches`, and `test_correlated_limit_without_an_index_on_the_equality` in `tests/differential/test_differential_thresholds.py`.
