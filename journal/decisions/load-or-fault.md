# Telling load from a fault

## Problem

[The handover policy](degraded-primary.md) compares a busy primary with idle replicas. Its own reads, its own use of the CPU and its own entries on the network
all looked like a bad machine. Each handover then closed every session, and the delay followed the role. A really slow disk must still cause a handover in 1.5 s.

## Options

| Option | Verdict |
|---|---|
| Higher thresholds, or a hold-down from the first handover | Delays the handover from a real fault |
| Pause all statements, and measure without the load | Not built. It hides a disk or quota that has shrunk, since that is fast without load, and it needs a pause in every operator |
| Subtract each thread's run-queue time | Not built. A sample passes through several threads, and whether throttled time counts depends on the kernel |
| Remove the queue where the node can, and elsewhere measure one fact for each resource | Chosen |

| Resource | The fact | Why a fault differs |
|---|---|---|
| Reads | None is needed: they wait in the process | The few admitted reads, or the log, are still slow |
| CPU | The process uses its whole allowance, some samples are fast, and its timers are late enough to explain the others | A starved process uses little. A slow disk delays every sample |
| Writes | The replica's disk is slow too | A slow primary lowers the commit rate, so the replicas' disks become idle |
| Network | No replica sends faster to another one | Only the primary's link is slow |
| Host | The steal counter, relative to the runnable time | The node's own load is not steal |

## The limit of reads

A fixed limit does not fit: at 1,000 IOPS a log write of 50 ms allows 8 reads in the queue, and a fast disk needs hundreds. So the limit grows by an eighth while reads wait and
their mean latency is below the target, and otherwise falls in proportion, in one step. Halving would take longer than the evidence for a handover.
The strict target applies only while the disk's delay counts towards a handover, because the measured latency includes the wait for a busy event loop, and [some disks are slow at any depth](../bugs/bug-slow-sync-limits-reads.md).
It never goes below what the volume has completed in 4 ms at its peak rate, so that it [hides no loss of capacity](../bugs/bug-volume-that-loses-iops-keeps-role.md).

A permit expires after 250 to 500 ms. Otherwise four hung reads, or four long passes over deleted rows, would block all others, and a disk that serves a few reads a second would never reach the timeout.

## Measurements

Six cores of a shared machine. Seconds from the fault on the primary to its decision to hand over:

| Fault | Before | After |
|---|--:|--:|
| Syncs take 500 ms | 1.43, 1.45, 1.44 | 1.44, 1.39, 1.39 |
| The same, while reports saturate its core | 1.39, 1.43, 1.42 | 1.43, 1.44, 1.45 |
| Syncs hang | 1.42, 1.39, 1.39 | 1.40, 1.42, 1.42 |
| Its volume falls to 100 IOPS under cold reads | 1.42 | 1.47, 1.42, 1.43; 4.79 beside a build, unexplained |
| The same with 300 IOPS | 1.37 | None in 20 s; 1.63 with the peak rate |

With cold rows on an unlimited disk, one node made 21,200, 15,100 and 15,300 commits/s before, and 16,600, 17,200 and 14,200 after, alternately. That noise would hide a cost of 10%.

[Later runs at twice the capacity failed](../bugs/bug-sustained-overload-deposes-primary.md). `sustained_overload_keeps_primary.py` passed with 4.3 million commits, 25 reports and the prepare, and a longest gap of 1.9 s between commits. Other tests had lowered the measured capacity to
5,200/s, so it offered 1.5 times the achieved rate; the backlog grew throughout. An earlier run failed only because its volumes of 3,200 MB were too small for the temporary files.
The CPU is its bottleneck, and a run of four minutes also passed before these changes.

## Wrong guesses

- I blamed the handovers under saturating writes on a sync of the engine's write-ahead file. A trace showed no such sync, and equal delays on all nodes.
- Under such writes only the primary has that file, and it had up to 90 MB of dirty pages. In a container of 700 MB the kernel wrote them in bursts of 8 MB, which coincided with one handover.
  Pacing that writeback needs backpressure in the engine prepare, which on a disk with a high latency would allow only 256 KiB for each write. It was not built.
