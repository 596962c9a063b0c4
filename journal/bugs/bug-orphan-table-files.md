# Obsolete table files kept a node from starting

## Found by

An independent model tester (storage).

## Symptom

`storage/orphan_table_files_block_recovery`: every opening failed with ENOSPC, while 328 MiB of the volume were the output of failed compactions.

## Cause

The first error freezes the directory, and `DB::Open` deletes obsolete files only after it has written a MANIFEST. Unfinished staged files were removed even later.

## Fix

Both are removed before `DB::Open`, under the database's lock. With less than 1 GiB free, two read-only openings list the live table files: one with the whole MANIFEST, and one
with its synced part. The files of both stay, because a power loss can still undo a record whose sync has failed.

## Failed attempts

None.

## Cost

Two more reads of the MANIFEST on a nearly full volume. Not measured.

## Tests

That reproduction; `OpensAlthoughObsoleteFilesFillTheVolume` and `KeepsTheFilesOfBothStatesOfAnUnsyncedManifest` in `src/engine/rocks/resource_test.cc`.
