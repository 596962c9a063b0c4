# `pg_export_snapshot()` in a `STABLE` function fails under load

## Found by

An independent model tester (access).

## Symptom

After a routine has updated a busy row, most calls failed. Release 0.4.0 exported a snapshot that was newer than the statement's.

## Cause

The routine's statement reads a prefix of the sequenced commits, which can end inside a log entry and so has no exportable view. Only a direct call prevents that choice.

## Fix

The analysis searches the body of a called `STABLE` function, and those of its callees, for that call. Excluding every statement that calls a `STABLE` function would slow ordinary transfers.
A call in a view, or one whose name is computed, is not found and can still fail with 40001.

## Cost

One pass over those bodies for each analyzed call.

## Tests

`transactions/stable_function_cannot_export_snapshot_under_load`.

`transactions/view_cannot_export_snapshot_under_load` is open: the search does not follow views, and cannot follow a computed name. There was no time to search views.
