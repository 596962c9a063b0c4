# An outer join makes a correlated subquery quadratic

## Found by

An independent model tester (executor).

## Symptom

With 50,000 rows on each side and no index, `NOT EXISTS` exceeded 10 s.

## Cause

Only a first input that was no join could be hashed by its correlation. A later input with a correlated condition had the same cost, as its hash table was built again for each outer row.

## Fix

The outer slots reach the first input of a left join. A full join is hashed as a whole, and so is a left join whose correlation reads its right side. A later input uses a correlated equality as a hash key, unless an index serves it.

## Cost

The memory of those hash tables.

## Tests

`queries/left_join_makes_correlated_subquery_quadratic`, and `test_random_reconciliations` in `tests/differential/test_differential_thresholds.py`.
