# Unrelated DDL reorders cascades

## Found by

An independent model tester (routines).

## Symptom

After any DDL during a `DELETE`, even of another session, a `NO ACTION` check precedes the cascade that deletes its row. The valid statement fails.

## Cause

Each action then gets a `ForeignKeyExecution` with its own queue, and `TriggerQueue::RunPendingEvents` runs those queues depth first.

## Fix

None; the bug is open.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`routines/unrelated_ddl_reorders_cascades`, marked `open`.
