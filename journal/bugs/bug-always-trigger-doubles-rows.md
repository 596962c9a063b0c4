# An `ALWAYS` trigger doubles rows in PostgreSQL

## Found by

An independent model tester (migration).

## Symptom

The follower had each ledger row twice, and the cutover exited with 0.

## Cause

Nothing checked the firing mode for PostgreSQL.

## Fix

`ALWAYS` and `REPLICA` triggers of either side are refused.

## Tests

`migration/always_trigger_doubles_rows_in_postgresql`.
