# A deferred trigger can truncate its own table

## Found by

An independent model tester.

## Symptom

`TRUNCATE` or `ALTER TABLE` succeeds in the last deferred event of the table. PostgreSQL fails with 55006.

## Cause

An event left the pending ranges before it ran.

## Fix

`ListPendingHandlers` includes the handlers of running events.

## Failed attempts

None.

## Cost

Such a trigger now fails.

## Tests

`triggers/deferred_trigger_truncates_own_table`.
