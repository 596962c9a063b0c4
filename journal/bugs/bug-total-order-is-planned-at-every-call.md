# A function with `ORDER BY ..., id LIMIT 1` is planned at every call

## Found by

An independent model tester (plans).

## Symptom

It took 7 to 80 times the CPU time of release 0.4.0, the most with 365 partitions. No release had this bug.

## Cause

Every sort was taken to have ties.

## Fix

A scan whose primary key is among the sort keys, or that reads one complete key, cannot affect the result.

## Cost

None.

## Tests

`queries/function_with_total_order_is_planned_at_every_call`.
