# The history checker misses its own planted anomaly

## Found by

An independent model tester of the fixes for primary health and elections.

## Symptom

One run of `check_history.py` reported the planted `prepare_in_log` as missed, and failed without a violation.

## Cause

The anomaly removed the first `rollback_prepared` line of the change stream. That line can belong to the DDL client, whose
transactions are not in the checked record.

## Fix

It removes the first rollback of a recorded transaction. No check of the product changed.

## Failed attempts

None.

## Cost

None.

## Tests

A saved history that starts with the rollback of an unrecorded transaction, checked with `--load-history` before and after the
fix. Every run of the checker plants the anomaly.
