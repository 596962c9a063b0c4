# A correlated subquery keeps an earlier row's setting

## Found by

An independent model tester (query results).

## Symptom

A report that called `set_config` for each tenant gave every later tenant the total of the second one, also under row security. Release 0.2.0 has this bug too.

## Cause

The planner hashed the input of a correlated subquery once, with its stable conditions, although a volatile function of the statement changed their results.

## Fix

`CanStoreForAllOuterRows` refuses that plan if the statement calls a volatile function and the input can have a stable expression.
The inner side of a join within the subquery is still hashed once, as it can be in PostgreSQL.

## Failed attempts

None.

## Cost

Without an index, such a subquery scans its input for each outer row, as in PostgreSQL. Not measured.

## Tests

`joined_volatile_functions.sql` and `querycheck/hashed_subquery_keeps_setting_of_earlier_row`.
