# Writes far above the bandwidth deposed the primary

## Found by

An independent model tester (limits), as a lead.

## Symptom

48 writers of 200 KB rows on equal volumes of 15 MiB/s changed the primary up to three times in 30 s.

## Cause

A trace showed log writes of 200 to 400 ms on every node. But a replica reports its last sample, which was sometimes 3 ms, and evidence grows ten times faster than it decays.

## Fix

Partial. While the primary transfers 4 MiB/s or more, a replica whose disk is slow too resets its evidence. See [the decision](../decisions/load-or-fault.md).

## Failed attempts

The first guess was a sync of the engine's write-ahead file. The trace had none.

**Still open:** one of two runs after the fix handed over for a delay of 1,965 ms against 4 ms. The probable cause is the kernel's writeback of that file, which only the primary has.
Starting its writeback with each append while the log is slow would bound the bursts, but adds a third to the primary's writes, and so could itself cause handovers near the bandwidth. There was no time to measure that.
Four later runs on a saturated machine all failed, with one to three changes of the primary and delays of 1.0 to 2.3 s against 1 to 4 ms. Two had [the later changes of the read limit](bug-slow-sync-limits-reads.md), and two did not.

The [ten-minute overload test](bug-sustained-overload-deposes-primary.md) then failed. A traced run showed a burst: the primary's dirty pages fell from 38 to 7 MB at once, 44 requests were in the volume's queue,
and the log's threads waited for 0.7 s. The write-ahead file is the only large file without a paced writeback, which it had only with data above twice the memory. It now always has it.
That did not close this reproduction, which still failed two of three runs, with delays of 1.0 to 2.4 s. Probably 48 writers dirty the file faster than steps of 256 KiB clean it; making the writers wait for that writeback is untried.

## Cost

If the disks of all replicas need over 50 ms and the primary is that busy, it must be 16 times slower instead of 4.

## Tests

`saturated_volume_of_writers_deposes_primary.py` (open), `HandoverTest.WritesThatSaturateAllDisksCauseNoHandover`.
