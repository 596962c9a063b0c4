# `PREPARE TRANSACTION` accepts a rolled-back use of a temporary table

## Found by

An independent model tester.

## Symptom

It succeeds after a rollback to a savepoint has undone the use. PostgreSQL fails with 0A000.

## Cause

The check reads the locks and catalog changes of the transaction, which the rollback discards.

## Fix

The check also runs before each rollback to a savepoint, and `PREPARE TRANSACTION` reports its error.

## Failed attempts

None.

## Cost

Such a transaction can no longer be prepared.

## Tests

`triggers/prepare_accepts_rolled_back_temporary_table`.
