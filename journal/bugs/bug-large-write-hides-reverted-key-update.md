# A large commit hides a key update that it reverts

## Found by

An independent model tester (core).

## Symptom

A transaction of over 2 MB changes a row's unique key and restores every value. A foreign key check at REPEATABLE READ with an older snapshot then
succeeds. It fails with 40001 in PostgreSQL, and after a small transaction. No orphan results.

## Cause

After a large commit the row's write index is not exact, so `FOR KEY SHARE` treats a row with equal values as unchanged.

## Fix

If a key write is possible, the write index is not exact and the value is equal, `LockAndFollowRow` asks the engine whether the row has a newer version.

A prototype failed the check whenever a key write was possible. That is only a bound, which a large deletion raises for a seventh of all keyspaces, so
checks of unchanged parent rows would have got 40001.

## Tests

`transactions/large_write_hides_reverted_key_update`, which also requires that unchanged parent rows pass.
