# A sequence or trigger makes a correlated subquery quadratic

## Found by

An independent model tester (executor).

## Symptom

With `now()` in the subquery and 50,000 rows on each side, the statement exceeded 10 s.

## Cause

Any volatile call could change a setting, so the planner refused a hash table for every stable operation.

## Fix

The hash table is built, and the operator discards it when the version of the settings changes. A function's `SET` clause restores that version. A list of the functions that read no setting was rejected: it would miss `current_date` and user-defined ones.

## Cost

One comparison for each lookup. A statement that changes a setting at every row still scans for each.

## Tests

`queries/serial_column_makes_reconciliation_quadratic`, and `test_random_reconciliations` in `tests/differential/test_differential_thresholds.py`.
