# A prepare accepts the skipped creation of a temporary table

## Found by

An independent model tester.

## Symptom

`PREPARE TRANSACTION` succeeds after a rolled-back `CREATE TEMPORARY TABLE IF NOT EXISTS` of an existing table. PostgreSQL gives 0A000.

## Cause

A prepare recognizes temporary objects by their locks, and only the creation of the temporary schema locked it.

## Fix

Each creation in that schema locks it.

## Failed attempts

The first fix missed `CREATE TEMPORARY TABLE IF NOT EXISTS ... AS`, as an independent model tester (locks) showed. That form skipped the table before it reached the schema editor; for a temporary table it now runs the editor.

## Cost

None.

## Tests

`transactions/prepare_accepts_skipped_temporary_table`, `transactions/prepare_accepts_skipped_temporary_table_as`.
