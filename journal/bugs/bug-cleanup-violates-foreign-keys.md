# The cleanup script violates foreign keys

## Found by

An independent model tester (migration).

## Symptom

The script of the manual's split failed with 23503, and then dropped the fence.

## Cause

It deleted in alphabetical order, without a transaction.

## Fix

It is one transaction, with one statement for all tables that have foreign keys. It first checks the record, because it would otherwise also delete the current rows on the other side.

## Tests

`migration/cleanup_script_violates_foreign_keys`.
