# A deferred trigger precedes a deferred foreign key

## Found by

An independent model tester (routines).

## Symptom

The client gets the trigger's error where PostgreSQL reports the foreign key's.

## Cause

`TriggerQueue::RunPendingEvents` defers the user triggers of a statement in its first pass, and foreign keys in the second. PostgreSQL orders both by row and name.

## Fix

The first pass also defers the events of foreign keys. A `Binding` records that, because a trigger can run `SET CONSTRAINTS` before the second pass.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`writes/deferred_trigger_precedes_deferred_foreign_key`.
