# Small spill files accumulated dirty pages

- **Found by:** a check of [the earlier fix](bug-spilling-report-deposes-primary.md); it was a known issue without a reproduction.
- **Symptom:** One session repeated a report that spills 10 MB. After 8 s, the writeback of its deleted files took 17 s at 60 MiB/s, and the node stepped down.
- **Cause:** Deleted files waited for the pauses of the reclaimer with all their dirty pages, and did not count for the limit of 32 MiB. Also, no file wrote back a last step of under 256 KiB, so many open files had no limit.
- **Fix:** The `release` thread drops the dirty end of a deleted file at once, and it counts until then. Only the part that has reached the disk is freed gradually. Above 16 MiB of partial steps, an append writes [those of other files](bug-idle-cursors-slow-spills.md) back. The same writeback now takes 0.2 to 0.3 s.
- **Cost:** One more thread. With more than about 128 open spill files, writes can be as small as one block. An end of up to 32 MiB that the kernel has written by itself is freed at once.
- **Tests:** `resources/small_spill_files_accumulate_dirty_pages`, `SpillFileLimitsTest.ManySmallFilesLeaveFewDirtyPages`.
