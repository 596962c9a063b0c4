# A restarted cascade fires row triggers twice

## Found by

An independent model tester (write path).

## Symptom

A cascade waits for a child row that another transaction deletes. The triggers of an earlier child then fire again if a `BEFORE` trigger has skipped it, or if its key has only changed from `1` to `1.00`. Both of their writes commit.

## Cause

`TriggerQueue::RunAction` repeats its scan, and assumes that no processed row still matches the old key.

## Fix

None; the bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`triggers/restarted_cascade_fires_row_triggers_twice`.
