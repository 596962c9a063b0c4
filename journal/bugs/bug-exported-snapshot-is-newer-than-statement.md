# `pg_export_snapshot` exports a later state than its statement reads

## Found by

An independent model tester (transactions).

## Symptom

At READ COMMITTED, `SELECT sum(amount), pg_export_snapshot()` returned 100, and an importer summed 150.

## Cause

The function took a new view at its call.

## Fix

It exports the statement's snapshot, which is taken at the start. Such a statement in a routine waits for its dependencies, instead of reading sequenced commits that have no view yet.
A first version waited afterwards and compared the log index. An independent model tester (plans) showed that those commits can end inside an entry: 8% of the calls were still wrong.

## Cost

None.

## Tests

`transactions/exported_snapshot_is_newer_than_its_statement`, `transactions/routine_exports_snapshot_newer_than_its_statement`.
