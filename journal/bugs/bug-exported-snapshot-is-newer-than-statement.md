# `pg_export_snapshot` exports a later state than its statement reads

## Found by

An independent model tester (transactions).

## Symptom

At READ COMMITTED, `SELECT sum(amount), pg_export_snapshot()` returned 100, and an importer summed 150.

## Cause

The function took a new view at its call.

## Fix

It exports the statement's snapshot, which is taken at the start. A routine's statement can read sequenced commits that have no view yet; it waits for that view, and fails with 40001 if a later commit is in it.

## Cost

None.

## Tests

`transactions/exported_snapshot_is_newer_than_its_statement`.
