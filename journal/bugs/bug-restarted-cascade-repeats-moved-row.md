# A restarted cascade repeats a row that a trigger has moved

## Found by

An independent model tester (cascades).

## Symptom

A trigger changes the primary key of a child that keeps its parent key. If the cascade waits for another child, it processes the first one twice.

## Cause

The action records the old key of a processed row.

## Fix

The action records the key that it has written, also in another partition. If a trigger's own statement has deleted a recorded key, the repeated scan fails with 27000 at an unrecorded row that was written during the action.

## Failed attempts

None.

## Cost

PostgreSQL completes the cascade that fails with 27000.

## Tests

`triggers/restarted_cascade_repeats_row_that_trigger_moves`, `triggers/restarted_cascade_repeats_row_in_other_partition` and `triggers/restarted_cascade_repeats_soft_deletion_with_new_key`.
`recorded/restarted_cascade_refuses_child_with_new_key` is open.
