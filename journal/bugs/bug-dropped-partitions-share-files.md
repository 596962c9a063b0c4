# Dropped partitions in shared files freed no space

## Found by

An independent model tester, who checked the fixes of upgrades and storage.

## Symptom

`storage/dropped_partitions_in_shared_files_free_no_space`: commits kept failing with 53100 after a drop of 30 partitions of 5 MB.

## Cause

The keyspaces after the 16th of a large commit shared their files, and a drop deleted whole files only from twice the target file size. The rest
needed a compaction that did not fit.

## Fix

A keyspace with at least 1 MiB in a large commit gets its own files, and a drop of at least 1 MiB deletes whole files.

`DeleteFilesInRange` skips level 0, so each such file is compacted alone with a filter that discards the dropped rows.
It also skips the input of a running compaction, so the deletion is repeated after that has ended or been canceled.
Smaller keyspaces and files that a compaction has filled with several keyspaces still need a compaction that fits.
So does [a file that starts with deletions](bug-drop-compacts-deletions.md).

## Failed attempts

Separate files alone freed nothing. With the deletion in level 0, the reproduction still failed in one of two runs.

## Cost

A large commit can have up to two files for each MiB, and buffers 1 MiB. A drop flushes the memtable from 1 MiB on. Not measured.

## Tests

That reproduction, and `EngineResourceTest.DeletesTheFilesOfALargeKeyspaceBetweenSmallOnes`.
