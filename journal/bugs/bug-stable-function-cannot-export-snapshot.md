# `pg_export_snapshot()` in a `STABLE` function fails under load

## Found by

An independent model tester (access).

## Symptom

After a routine has updated a busy row, most calls failed. Release 0.4.0 exported a snapshot that was newer than the statement's.

## Cause

The routine's statement reads a prefix of the sequenced commits, which can end inside a log entry and so has no exportable view. Only a direct call prevents that choice.

## Fix

Open. The error is now 40001 instead of 0A000, so clients retry. Excluding every statement that calls a `STABLE` function would slow ordinary transfers.

## Cost

None.

## Tests

`transactions/stable_function_cannot_export_snapshot_under_load`, an expected failure.
