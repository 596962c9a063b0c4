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

A build in which `CacheInvariants` caches only immutable expressions passed the SQL unit tests, but was not tested further or kept: every
query would evaluate its stable expressions for each row. A separate plan for cursors has not been tried.

## Cost

None.

## Tests

`querycheck/cursor_keeps_setting_of_first_fetch`, marked `open`.
