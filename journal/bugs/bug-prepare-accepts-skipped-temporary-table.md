# A prepare accepts the skipped creation of a temporary table

## Found by

An independent model tester.

## Symptom

`PREPARE TRANSACTION` succeeds after a rolled-back `CREATE TEMPORARY TABLE IF NOT EXISTS` of an existing table. PostgreSQL gives 0A000.

## Cause

Not examined.

## Fix

None; the bug is open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`releases/prepare_accepts_skipped_temporary_table`, marked `open`.
