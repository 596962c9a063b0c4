# A restarted cascade fires row triggers twice

## Found by

An independent model tester (write path).

## Symptom

A cascade waits for a child row that another transaction deletes. The triggers of an earlier child then fire again if a `BEFORE` trigger has skipped it, or if its key has only changed from `1` to `1.00`. Both of their writes commit.

## Cause

`TriggerQueue::RunAction` repeats its scan, and assumes that no processed row still matches the old key.

## Fix

The action records the key of each row that a trigger skips, or that it updates to an equal foreign key in a table with triggers. A repeated scan does not write those rows. They stay locked, so no other transaction can put a child under such a key. The recorded key is the old one, so it does not cover a row that still matches after a trigger has changed its primary key or partition.

## Failed attempts

None.

## Cost

One stored key per such row until the action ends. The keys can spill to disk.

## Tests

`triggers/restarted_cascade_fires_row_triggers_twice` and `triggers/restarted_cascade_writes_moved_and_processed_rows_once`.
