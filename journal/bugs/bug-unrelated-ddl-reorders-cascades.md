# Unrelated DDL reorders cascades

## Found by

An independent model tester (routines).

## Symptom

After any DDL during a `DELETE`, even of another session, a `NO ACTION` check precedes the cascade that deletes its row. The valid statement fails.

## Cause

Each action then gets a `ForeignKeyExecution` with its own queue, and `TriggerQueue::RunPendingEvents` runs those queues depth first.

## Fix

All queues advance by one batch together, so events run in the order of their depth. Events of equal depth still run by queue, not by row.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`writes/unrelated_ddl_reorders_cascades`.
