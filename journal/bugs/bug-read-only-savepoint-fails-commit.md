# A read-only savepoint fails a commit

## Found by

An independent model tester (portals and dumps).

## Symptom

With a pending foreign key check and an unreleased read-only savepoint, `COMMIT` and `PREPARE TRANSACTION` fail with 25006. Both succeed in PostgreSQL.

## Cause

`CheckCanLockRows` reads the access mode of the savepoint. PostgreSQL releases the savepoints before it runs deferred checks.

## Fix

The change that caused it was undone before any release.

## Failed attempts

None.

## Cost

[The earlier bug](bug-read-only-deferred-foreign-key-check.md) is open again.

## Tests

`record/read_only_savepoint_fails_commit`.
