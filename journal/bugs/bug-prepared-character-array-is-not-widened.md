# The finalization ignores a prepared row of a `character(1)[]` column

## Found by

An independent model tester (transactions). It was a lead from reading.

## Symptom

A dump did not restore a row of release 0.1.0 that was prepared during `upgrade finalize` (22001).

## Cause

The migration looked for long elements only in committed rows.

## Fix

It reads the prepared rows first, and then the table.

## Cost

One scan of the prepare records for each such table.

## Tests

`dumps/dump_loses_prepared_character_array`.
