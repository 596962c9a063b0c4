# The check of a deferrable key had the wrong position among the events of its row

## Found by

An independent model tester (locks).

## Symptom

A row that violated a foreign key and a deferrable key failed with 23505 instead of 23503. A duplicate that a deferred trigger of the same row removed was accepted; PostgreSQL fails with 23505.

## Cause

The check was queued when the index entry was written, before the foreign keys. It was deferred in `Pass::kFire`, after `Pass::kDefer` had deferred the triggers.

## Fix

`TriggerQueue::FinishRow` queues the checks after the foreign keys of the row, and `Pass::kDefer` defers them together with the triggers.

## Failed attempts

None.

## Cost

One copy of each deferrable key.

## Tests

`transactions/deferred_key_check_has_wrong_order`.
