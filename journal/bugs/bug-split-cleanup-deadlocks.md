# The cleanup of a split deadlocks under load

## Found by

An independent model tester (migration).

## Symptom

The script rolled back in each of 10 runs.

## Cause

`DROP SCHEMA ... CASCADE` locked all tables in one transaction.

## Fix

The deletes commit first, and each trigger is dropped in its own transaction. The record notes the deletes, so that a second run cannot delete rows that were written since. Retrying all locks was rejected by reading: clients that use both orders defeat each attempt.

## Cost

The script has several transactions.

## Tests

`migration/cleanup_of_split_deadlocks_under_load`, `migration/remedies_permit_migration`.
