# What makes a second slow at 40,000 to 50,000 commits/s

## Problem

After the work in [latency-tail.md](latency-tail.md), two runs of 60 s at 45,000 and 50,000/s had a p99 of 44 and 30 ms, with low medians. The guess was rare stalls of 100 ms or more inside the server.

## Method

`sustained_peak` on dcbeb1d4 without profile guidance: four nodes and the client on a 32-core AMD EPYC virtual machine with one disk, TLS, 3,000 connections, 10,000,000 accounts, log purges, the archive and a backup.
Every 40 or 60 ms, a sampler read each thread's CPU time, run queue time and state, the kernel stack of each thread that waited for the disk, the primary's stage histograms, the disk's counters, page faults and steal.
The client reported a p99 for every 1 or 3 s. Each table row below is one run. RocksDB writes no information log here, so compactions were recognized by their threads' CPU time.

## Findings

| Host | Offered/s | Seconds | p99, p99.9 ms | Steal | Note |
|---|--:|--:|--:|--:|---|
| A | 40,000 | 100 | 14.0, 22.5 | 0.2% | |
| A | 50,000 | 50 | 33.5, 52.5 | 1.9% | |
| A | 50,000 | 50 | 23.0, 38.1 | 0.3% | |
| A | 40,000 | 24 | 27.3, 39.2 | 0.1% | Six spinning processes |
| A | Closed loop | 15 | 67.1, 87.6 | 0.1% | 79,775 commits/s |
| B | 40,000 | 420 | 24.2, 48.9 | 0.4% | See cause 2 |
| B | 50,000 | 50 | 19.2, 29.1 | 0.3% | |

**The stalls of 100 ms did not recur.** In the 694 s of these open loops, the sequenced records never fell more than 15 ms behind 95% of their mean rate, and no thread of the commit path stood out as blocked. The two earlier runs were not traced,
so their cause stays unknown, as does that of two later ones ([sustained-peak.md](../measurements/sustained-peak.md)). These causes were seen:

1. **All four nodes compact at the same time.** They apply the same log, so they flush and compact together, with a core or more each. At 50,000/s on host B, the three slowest separate seconds had 28 to 30 ms, 3.7 to 5.6 cores in flushes and compactions,
   and 430 to 540 MiB/s of writes. The next ones had 17 to 18 ms and 0.8 to 1.7 cores. The event loops' time in run queues rose from 0.6-0.9 to 2.3-2.6 cores, although five cores were idle. A node with a machine of its own has a quarter of that work.
2. **The disk has slow periods.** From 36 to 49 s of the run of 420 s, during a compaction, a write took 0.8 to 1.8 ms instead of 0.2, and a log sync 3 to 7 ms instead of 0.8. Those seconds had a p99 of up to 86 ms, and they set the p99 of the whole run.
   In each half minute after the first minute, the median second had 11 to 15 ms. Other seconds wrote more without a delay, so the host is the likely cause.
3. **Steal above the spare capacity builds a backlog.** On a third host, at 48,000/s with continuous compactions, up to 30% of steal left the server 21 s behind. It had caught up about a minute later.

One second of 42 ms, at 413 s, had none of the three. The backup, the purges and the deletion of table files were not among the slowest seconds' causes.

**Wrong guesses.** That a purge removes segments on the log's thread: it only unlinks them, and another thread releases the space. That a run on tmpfs would show the floor: its p99 was 8 to 20 ms in most seconds, but it began with a backlog of 1 s
and later fell 0.3 s behind while the blocking pool was busy. Reads that miss the block cache probably all go to that pool there, as on any file system without `RWF_NOWAIT`.

## Remedies for cause 1

A build with a level 0 trigger of 2 compacted almost continuously. The variant changed every 3 s in random order. 40,000/s beside six spinning processes for 240 s, with 0.1% steal; 30 to 34 seconds for each row:

| Nice value of compactions, flushes | Compaction limit per node, MiB/s | Cores in compactions | p99 ms of the median second | Of the 90th percentile | Of the worst |
|---|--:|--:|--:|--:|--:|
| 8, 0 (the default) | 80 | 3.1 | 25.7 | 39 | 45 |
| 14, 8 | 80 | 2.6 | 24.8 | 32 | 37 |
| 19, 14 | 80 | 2.8 | 25.5 | 30 | 39 |
| 8, 0 | 32 | 1.5 | 22.3 | 37 | 62 |
| Seconds without a compaction | | 0 | 17.0 | 28 | 73 |

The whole run had a p99 of 28.4 ms and a p99.9 of 53.8 ms. The same comparison without spinning processes is the run of cause 3, and says nothing about the variants.

**Nothing was adopted.** A lower priority leaves the median as it is. Its gain in the 90th percentile rests on three seconds, and [engine-cpu.md](engine-cpu.md) has an outlier against it.
A lower rate removes 40% of the delay but takes at least twice as long, and each further file in level 0 slows a large ledger's lookups.

## What is left: fewer compactions

The engine is flushed after 128 MiB of log (`engine_sync_size_bytes`), about every 12 s here, long before a memtable of 500 MB is full. So eight files of level 0 hold about 0.5 GB, but the base level is sized for eight full memtables, 4 GB.
Each file spans the accounts and the end of the ledger, so a compaction of level 0 should rewrite the whole base level, every 100 s. The disk usage agrees: with 2.3 GB per node, it rose by 7 GB during a compaction.
`write_amplification_benchmark` flushes only full memtables, and so does not model this.

Two untested options: size the base level by the actual flushes, or let each node start its compactions at a different file count. Both need runs of ten minutes or more, for `mix` and for the large ledger.

## Disk space

At 40,000/s each node's table files grow by 5.3 MB/s and its log by 10 MB/s, and the archive by 4 MB/s. So a run of 30 minutes needs about 70 GB: 40 for table files, 12 for five minutes of logs, 7 for compactions, and 12 for the repository.
