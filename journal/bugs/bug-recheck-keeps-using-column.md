# The recheck of a changed row keeps a converted USING column

## Found by

An independent model tester (query results).

## Symptom

Two workers claimed one payout: after a lock wait, `LEFT JOIN ... USING` of an `int` and a `bigint` column tested the old value. Release 0.2.0 has this bug too.

## Cause

A hidden function item computes the converted column, and the recheck kept the row of every function.

## Fix

The recheck computes that column again.

## Failed attempts

None.

## Cost

None.

## Tests

`querycheck/recheck_keeps_old_value_of_converted_using_column`.
