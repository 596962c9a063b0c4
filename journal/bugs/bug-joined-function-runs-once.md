# A joined volatile function runs once for equal outer rows

## Found by

An independent model tester (query results).

## Symptom

Four payments of one merchant got one fee, and all stored its id. The function was a joined `FROM` item of a correlated subquery. Release 0.2.0 has this bug too.

## Cause

The join stores its inner rows until a slot that they read changes. A nested query with side effects also reads the invocation slot of its
correlated query, but a function in `FROM` is no nested query, so equal arguments kept its rows.

## Fix

A function with side effects reads the invocation slot of each query whose outer rows supply its arguments.

## Failed attempts

None.

## Cost

The calls that were omitted. Speed: not measured.

## Tests

`joined_volatile_functions.sql`, `querycheck/joined_function_of_outer_row_runs_once_for_equal_arguments` and
`querycheck/function_in_lateral_join_runs_once_for_equal_arguments`. 29 forms of such a query also gave the rows and call counts of PostgreSQL 15.
