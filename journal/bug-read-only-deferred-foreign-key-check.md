# A read-only transaction ran a deferred foreign key check

## Found by

An independent model tester (client record).

## Symptom

A transaction with a pending check committed after `SET TRANSACTION READ ONLY`. PostgreSQL gives 25006, because its check uses `FOR KEY SHARE`.

## Cause

Only statements tested the access mode.

## Fix

`CheckCanLockRows` tests it before the check of a deferrable key. Temporary tables, NULL keys and rows that were since deleted are exempt, as in PostgreSQL.

## Failed attempts

None.

## Cost

One lookup of a setting for each such check; not measured.

## Tests

`record/read_only_transaction_runs_deferred_foreign_key_check`.
