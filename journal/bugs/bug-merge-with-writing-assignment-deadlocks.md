# `MERGE` deadlocks with a holder of `KEY SHARE`

## Found by

An independent model tester (review of write path and index fixes).

## Symptom

`MERGE` assigns a unique column from a function that writes. A holder of `KEY SHARE` that then updates the row gets 40P01. PostgreSQL 15 commits both.

## Cause

`UpgradeOrUndoLastRowLock` cannot undo a lock that precedes the write of the function.

## Fix

None; the bug is open. Row locks are released in reverse order, and those of the function's write must stay. To evaluate the assignment before the lock would run
the function for a row that a concurrent update then removes. To take the stronger lock first would make each such `MERGE` that keeps the value wait for every open insertion of a child row.

## Failed attempts

None.

## Cost

None.

## Tests

`generated/merge_with_writing_assignment_deadlocks` (open).
