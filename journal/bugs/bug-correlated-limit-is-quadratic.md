# A correlated `LIMIT` or `OFFSET` is quadratic for a large merchant

## Found by

An independent model tester (access).

## Symptom

Over 10 s instead of 0.1 s, in 13 of 96 generated queries. No release had this bug.

## Cause

To get one row order, the planner either dropped the hash table or sorted all matches of each lookup.

## Fix

The hash table stores the rows of each key in the order of the index. The build collects them in a sorter, so it can still stop at any row.

## Cost

One sort for each build. An index on an expression, an inverted index, a list of values and a partitioned table without a primary key keep the earlier rule.

## Tests

`queries/correlated_limit_and_offset_become_quadratic`, and `test_reopened_subplan_has_one_result_for_each_key`.
