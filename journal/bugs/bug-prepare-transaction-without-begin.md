# `PREPARE TRANSACTION` without `BEGIN` differs from PostgreSQL

## Found by

An independent model tester (client record).

## Symptom

As the first of several statements in a query, it prepares nothing. In an extended-protocol pipeline it prepares the earlier statements, which PostgreSQL commits.

## Cause

`Prepare` tested whether a transaction had started, instead of whether it was a transaction block.

## Fix

A query with several statements is a block. In a pipeline the statement fails with 0A000, because PostgreSQL answers `ROLLBACK` for its commit.

## Failed attempts

None.

## Cost

A pipeline that prepares a transaction needs `BEGIN`.

## Tests

`record/leading_prepare_transaction_prepares_nothing` and `record/pipeline_prepares_transaction_without_begin`.
