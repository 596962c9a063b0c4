# A read-only transaction ran a deferred foreign key check

## Found by

An independent model tester (client record).

## Symptom

A transaction with a pending check committed after `SET TRANSACTION READ ONLY`. PostgreSQL gives 25006, because its check uses `FOR KEY SHARE`.

## Cause

Only statements tested the access mode.

## Fix

A deferred check of a table that is not temporary fails with 25006. A commit uses the access mode from before the first savepoint.

## Failed attempts

A test of the access mode before each deferred check also [failed commits under a read-only savepoint](bug-read-only-savepoint-fails-commit.md). That was worse, so it was undone.

## Cost

None. A first version also failed for a row that the transaction had deleted again, which an independent model tester (plans) found: `protocol/read_only_commit_fails_for_obsolete_deferred_check`.

## Tests

`protocol/read_only_transaction_runs_deferred_foreign_key_check`, `protocol/read_only_savepoint_fails_commit`.
