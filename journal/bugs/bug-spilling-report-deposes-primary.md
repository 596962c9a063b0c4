# A report that spills deposed the primary

## Found by

An independent model tester (resources); the concurrent form by another one (speed changes).

## Symptom

On volumes of 125 MiB/s, one read-only report that sorted 400 MB made two primaries hand over. After the first fix, twelve concurrent reports still did.

## Cause

Sorts and queued rows never started the writeback of their spill files. The kernel then wrote hundreds of megabytes at once, and each log sync queued behind them.

## Fix

While the spill files of a node exceed 32 MiB together, `SpillFile::AppendBlock` writes them back in steps of 256 KiB. Concurrent spills take turns.

## Failed attempts

One step in the disk's queue for each file: the queue then grew with the number of reports.

## Cost

A spill that used to be deleted before its writeback now runs at the disk's rate. With the first fix, eight concurrent reports of 35 MB on such a volume took 2.7 s instead of 1.1, and the median commit 63 ms instead of 16.
That was not measured again. An idle `WITH HOLD` cursor of over 32 MiB makes every other spill reach the disk too. Small and deleted files needed [another fix](bug-small-spill-files-accumulate-dirty-pages.md).

## Tests

`spilling_report_deposes_primary.py` and `concurrent_spills_saturate_volume.py` in `tests/bugs/resources`; `SpillFileLimitsTest.LargeFileLeavesFewDirtyPages`.
