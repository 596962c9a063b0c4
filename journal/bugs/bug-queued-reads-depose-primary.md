# Queued reads deposed each primary

## Found by

An independent model tester (limits).

## Symptom

3,000 connections on equal volumes with 500 read IOPS changed the primary 6 to 9 times in 70 s. Where reads share a queue with the log, 1,000 connections at 1,000 IOPS changed it twice in 30 s.

## Cause

Nothing bounded the reads in the disk's queue: even a lookup with `RWF_NOWAIT` starts one. A read then took over `disk_timeout_ms`, and each log sync waited behind all of them.

## Fix

`DiskReadLimiter` admits as many reads as the disk completes within a target latency; see [the decision](../decisions/load-or-fault.md). While it is saturated, a lookup asks `cachestat` before it reads. The hang detector times only admitted reads.

## Failed attempts

The first limit also shielded the log from a volume that had fallen to 100 IOPS, whose handover then took 6.8 s instead of 1.4. So the strict limit does not apply below about 160 reads a second.
Counting completed reads as progress would hide one hung file, and leave the log behind the queue.

## Cost

A read that needs the disk takes a mutex twice. The limit also [hid a loss of IOPS](bug-volume-that-loses-iops-keeps-role.md), and [slowed a disk with slow syncs](bug-slow-sync-limits-reads.md).
A disk that completes about 10 to 60 reads a second, without delaying the log, reaches the timeout some seconds later than before, or never (by calculation). Reads of compactions, backups and the applier are not limited.

## Tests

`queued_reads_depose_each_primary.py`, `saturated_volume_deposes_primary.py`, `DiskReadLimiterTest`.
