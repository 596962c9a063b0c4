# A cursor keeps a setting of its first fetch

## Found by

An independent model tester (query results).

## Symptom

After `SET` between two fetches, `current_setting` in the query of the cursor returns the earlier value. Release 0.2.0 has this bug too.

## Cause

A stable expression without columns is computed once for each execution.

## Fix

None: the bug is open.

## Failed attempts

None was built. Open scans and hash tables hold values of those caches, so clearing them is not enough.

## Cost

None.

## Tests

`querycheck/cursor_keeps_setting_of_first_fetch`, marked `open`.
