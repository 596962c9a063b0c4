# A primary that saturates its own volume hands over

## Found by

The ten-minute overload test: three nodes with one core, 768 MB and a volume of 60 MiB/s each run transfers at twice their capacity, two spilling reports and a prepare of 500 MB.

## Symptom

The primary hands over once, which aborts the reports and the large transaction before its prepare. No node was killed, and the ledger check passed on all nodes.

| Source | Offered transfers/s | Result |
|---|--:|---|
| The first fix of the handover policy, with volumes in memory | About 1.5 times the achieved rate | Passed. Other tests had lowered the measured capacity |
| 7c34ce34 | 17,080 | A handover after 356 s, for 384 ms against 1 ms |
| 171615d3, with the writeback of the write-ahead file | 20,342; 20,720 (traced) | After 300 s, for 233 ms; after about 200 s, for 248 ms |
| The same with a bounded read-ahead of spill files | 14,580 | After about 370 s, for 231 ms |

Two further runs were stopped early, because they shared their cores with each other.

## Cause

A trace of the volume and of the blocked threads shows the volume saturated for the 6 s before the handover, with 26 to 54 MB/s of reads and the rest of writes, and up to 22 reads in its queue. A compaction, a flush, the staging, the
write-ahead file and three spills each keep their own steps there. A log write needs several dependent requests, and each waits for all of those. The replicas have no spills and compact at other times, so they look healthy.

## Failed attempts

| Guess | Change | Result |
|---|---|---|
| The kernel writes the write-ahead file in bursts | [Write it back in steps](bug-saturating-writes-depose-primary.md) | The bursts were real, and are nearly gone: dirty pages stayed within 4 MB in those 6 s. The handover stayed. The change is kept |
| The kernel's read-ahead of spill files, 2.5 MB here, fills the queue | `POSIX_FADV_RANDOM`, and a read-ahead of 8 blocks up to 256 KiB | The handover stayed. In three alternating runs at 3,000 IOPS, a cold sort took 15.3 to 16.4 s instead of 10.6 to 10.8, and a window 33 to 36 s instead of 12 to 13. Discarded |

## Fix

None, for lack of time. Bounding each source does not bound their sum. Untried: one limit for all background requests of a node, which falls while the log is slow, as the limit of statements' reads does.
Ignoring the delay of a primary that transfers much would hide a volume that has lost bandwidth.

## Tests

`resources/sustained_overload_keeps_primary` (open).
