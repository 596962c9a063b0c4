# Stalls of the storage engine

## Problem

`mix` at 40,000/s had one minute of 13 with a p99 of 69 ms, and a run at 60,000/s had 827 ms. `ledger_uuid` with 29 GB in 2 GiB had a p99 of 18 to 4,391 ms.
Both should stay within 20 ms. [engine-stalls.md](../measurements/engine-stalls.md) has every run of the result.

## Method

Each second, a sampler read the thread times, the stage histograms, the disk's counters and the memory cgroup. Every 20 ms it read the kernel stack of each thread that waited for the disk.
A temporary build had RocksDB's information log, and switches in shared memory.

Unless stated, the figures are from 22 cores of a Xeon virtual machine, whose other ten cores and whose disk also served builds and tests. The disk is ext4 without a journal, mounted with `discard`,
on a device with one queue. **A log write waits for every request before it.** A log sync is three requests, and a commit two syncs on each of three nodes.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Memory reclaim meets the dirty write-ahead file, and the kernel writes back all dirty pages of the machine | Large ledger: compactions moved 100 to 1,000 MB/s through an inactive list of 300 MB. Groups of 32 to 128 ms came with a fall of the dirty pages from 50-80 MB to 10. With 850 MB of other processes' dirty pages, that second had 362 ms | While the table files exceed twice the memory, compactions read directly and evict their output, and a thread writes the write-ahead file back in steps of 256 KiB |
| The compaction rate followed the momentary backlog | That estimate alternates between 2 and 9 GB with each cycle of level 0. Nine threads then read and wrote 500 MB/s each way for 8 s, and a log sync took 2 ms instead of 0.4 | The rate is the backlog's average over 20 s, divided by 45 s. The compaction of level 0 uses it first |
| The scrub closes a table file that a compaction has deleted | Four `scrub` threads in `ext4_evict_inode`, 1 GB of discards, a group of over 64 ms, and a p99 of 69 ms in that second | The reclaimer keeps its descriptor until it is the last one |
| The reclaimers of four nodes occupy the disk | 350 discards a second of 1 to 2 ms each, and log syncs of 0.9 to 1.1 ms instead of 0.6 | The pause is 24 times the step, from 8 to 40 ms, unless space or descriptors are short |
| Three replicas flush at once, each with a whole core | At 60,000/s those seconds had 15 to 31 ms. With only the primary's flush they had 10 to 20 | A flush that nothing waits for takes a quarter of the memtable's lifetime, at most 3.5 s |
| A backup verifies its files in reads of 4 MiB | On the nodes' disk: 1.1 GB/s, and log syncs of 2.5 ms | Reads of 1 MiB. A later verification second had 750 MB/s and 1.1 ms |

## Each change by itself

The large ledger at 40,000/s with 16 event loops. Single runs of 100 s from the same files, with checked balances and no steal. Other processes still used the disk, so differences of the p99 under a factor of two mean little.

| Variant | p99, p99.9 ms | Seconds above 20 ms | Disk reads per commit | Compacted bytes per commit |
|---|--:|--:|--:|--:|
| Before | 37.9, 139 | 37 | 0.64 | 3,684 |
| Average backlog | 18.8, 48 | 26 | 0.62 | 2,169 |
| Direct reads and eviction | 23.8, 77 | 15 | 0.52 | 3,476 |
| Writeback of the write-ahead file | 199.7, 246 | 15 | 0.63 | 4,178 |
| The last two | 10.7, 26 | 3 | 0.52 | 3,804 |
| All three | 6.8, 15 | 2 | 0.53 | 2,167 |

The first two rows are repetitions: my own builds ran beside their first runs, which had 1,139 and 2,081 ms. **The average backlog defers work in so short a run.** Over 10 minutes it compacts 3,449 bytes per commit.
The reclaimer's changes and the flush pacing were not timed by themselves.

`mix` at 60,000/s, which saturates the 22 cores, with continuous compactions. The variant changed every 3 s in random order; 14 to 16 seconds for each row:

| Variant | Cores in flushes and compactions | p99 ms of the median second | Of the worst |
|---|--:|--:|--:|
| Before: compactions at 64 MiB/s | 3.0 | 67 | 130 |
| **Compactions at 24 MiB/s, flushes at 45** | 1.4 | 43 | 73 |
| `sched_yield` after every two blocks | 3.2 | 59 | 160 |
| The last two | 1.5 | 30 | 86 |
| A short sleep after every eight blocks | 3.0 | 58 | 92 |
| The same with `SCHED_BATCH` | 3.0 | 55 | 244 |
| `SCHED_IDLE` | 2.4 | 35 | 98 |

The minimum rate is now 32 MiB/s. Yields and sleeps are within the noise. `SCHED_IDLE` helps again, and [is still unsafe](latency-tail.md#other-options).

## Costs

- A table file's space returns later, and the backlog of compactions is larger: up to 15 GB by RocksDB's estimate in the large ledger, against 12.
- With large data, the write-ahead file always reaches the disk: about 15 MB/s at 40,000 commits/s. Most of it did before.
- A crash can replay 3.5 s more of the log. The stage `engine_sync` no longer counts the periodic flushes of a busy node.
- The lower rate caused [two regressions](../bugs/bug-paced-compactions-delay-waiters.md). Whatever waits for a compaction now raises the rate.

## Wrong guesses

- **That the base level is too large for `mix`.** A compaction of level 0 does rewrite it. But it is about twice the size of level 0, and by calculation half the size would save as much as the additional half level costs. Not built.
- **That the disk's interrupt slows one event loop.** With 11 loops at 62%, one of them often stayed at 100% for about 9 s, and its 93 connections then set a p99 of 23 to 25 ms without any compaction. The interrupt was on a core
  outside the run. The state did not appear under `perf`, and the plateau did not appear with 16 loops. A virtual CPU that shares its physical core would explain it; that is not shown.
- [An earlier attempt](lookups-on-disk.md#where-the-reads-go) found that evicting the pages of compactions costs reads. Here only the output is evicted, and the reads fall by a fifth.

## What stands in the way

`mix` still misses its target in some minutes; the [measurements](../measurements/engine-stalls.md#the-misses) give the cause of each.

- **A discard sometimes stops the device for 0.1 to 0.4 s**, also one of 2 MiB. A probe without TallyDB shows that. Four nodes on one disk have no majority without it.
- **The device also has slow periods without many discards.** A run at 60,000/s had a second with a p99 of 827 ms, in which writes took 2.4 ms instead of 0.1 at half the usual load.
- **Other processes' writeback and deletions** stall the log as the engine's own did.
- **Spare cores.** With 3 to 6 of 22 cores idle, event loops still wait for 1 to 2 cores beside compactions.

Not tried: reusing table files instead of freeing them, which would avoid every discard.
