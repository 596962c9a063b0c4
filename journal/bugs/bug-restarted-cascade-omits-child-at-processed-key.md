# A restarted cascade omits a child at a processed key

## Found by

An independent model tester (cascades).

## Symptom

A cascade waits for a child row whose primary key another transaction changes. The trigger of another child then moves that row to the key of a processed row, and it commits without a parent.

## Cause

A regression of [the fix for repeated triggers](bug-restarted-cascade-fires-row-triggers-twice.md). `TriggerQueue::IsProcessedRow` identifies a row by its old key, whose lock does not exclude the triggers of the action.

## Fix

The action records an updated row only if its foreign key still equals the old one, and stores the transaction's write count with each key. A repeated scan omits a row only if its key has no [later deletion](bug-restarted-cascade-refuses-soft-deletion.md), and otherwise fails with 27000.

## Failed attempts

None.

## Cost

Eight more bytes per recorded key.

## Tests

`triggers/restarted_cascade_omits_child_at_processed_key` and `writes/restarted_cascade_omits_child_at_skipped_key`.
