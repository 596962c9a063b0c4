# A dump loses a table whose default casts a former sequence name

## Found by

An independent model tester (portals and dumps).

## Symptom

A restore fails with 42P01 at a default `currval('numbers'::regclass)` if release 0.1.0 renamed the sequence.

## Cause

`DeferMissingSequenceLookups` rewrites only an argument without a cast.

## Fix

None; the bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`upgrade/dump_loses_table_with_sequence_cast`.
