# A large commit over many partitions stopped all writes

## Found by

An independent model tester (core).

## Symptom

One `INSERT` of 470 MB into 256 partitions stopped all commits for 4.7 to 6.1 s, and could depose the primary.

## Cause

[Each large keyspace has its own file](bug-dropped-partitions-share-files.md), and all 257 entered level 0. RocksDB stops writes at 64 files there.

## Fix

An ingestion of at least 16 files raises both level 0 limits by that number. They fall again with the number of files in level 0.

The exemption is not stored, so a restart before that compaction ends still waits for it.

## Failed attempts

Raising the limits alone moved the stall: the ingestion took 85 ms, but 0.7 s later commits stopped for 4.5 to 4.8 s (three runs). A compaction that had started earlier ended then, and RocksDB evaluates the stall with the options from that compaction's start. The guard now sets the limits again if writes are stalled at the end of a compaction.

A bound on the files was not built: it would undo the fix for dropped partitions.

## Cost

Such an ingestion writes RocksDB's options file, which took 9 ms in one run. Reads test the key ranges of more files until the compaction ends; not measured.

## Tests

`storage/large_commit_over_partitions_stalls_writers`, `EngineResourceTest.IngestedFilesInLevel0DoNotStopWrites`. Only the first can meet the earlier compaction.
