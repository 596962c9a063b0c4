# A replacement misses an index that a concurrent transaction builds

## Found by

An independent model tester (review of the fixes to stored definitions).

## Symptom

One transaction adds a call to an indexed function while another replaces the new callee. The unique index then admits a duplicate. Release 0.2.0 has this bug too.

## Cause

A build locked only the functions that its index names, and a replacement sees only committed callers.

## Fix

`LockIndexRoutines` takes `ACCESS SHARE` on the functions that a build can call, except those that a committed index of the table already reaches through the same function.
It searches only the schemas that the role can use and that the path or a caller names, so other tenants' namesakes are not locked.

## Failed attempts

Locks by the recorded path were [undone with it](bug-recorded-index-path-regressions.md).

## Cost

Such a build and the replacement or drop of an indirect callee wait for each other. Speed was not measured.

## Tests

`schema/concurrent_replacements_leave_index_stale`, `schema/replacement_beside_new_call_leaves_index_stale`.
