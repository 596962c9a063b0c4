# A compaction filled the disk and stopped the node, repeatedly

## Found by

An independent model tester (storage).

## Symptom

`storage/compaction_fills_disk_restart_loop` and `storage/delete_on_low_space_stops_group`: every node stopped with ENOSPC every few seconds, without any writer.

## Cause

Nothing checked that a compaction fits. That of level 0 can write 1 GiB, and 256 MiB were kept free. Each recovery started it again.

## Fix

`CompactionSpaceGuard` checks the free space before each output file, and cancels the compaction without an error of the engine. It retries after 1 to 30 s with
smaller files, and meanwhile disables RocksDB's write stalls, which would block `DROP TABLE` too. Space is now also low when the next compaction of level 0 would not fit,
because every deletion has to pass that compaction. At low space, the frequent syncs end at 24 files in level 0.

## Failed attempts

`SstFileManager::SetMaxAllowedSpaceUsage` was rejected after reading its source. It demands the size of the input, and so refuses the compactions that free space.

## Cost

Commits can be refused at up to 1.2 GiB of free space. A compaction that never fits repeats its partial output every 30 s. Speed was not measured.

## Tests

Those reproductions; `DefersACompactionUntilItsOutputFits` and `ReportsTheSpaceForTheCompactionOfLevel0` in `src/engine/rocks/resource_test.cc`.
