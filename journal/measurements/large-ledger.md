# The large ledger against its targets

`dcbeb1d4` against release 0.3.0 (`37e24a99`), in three alternating runs on a quiet 32-core machine unless stated. [docs/capacity.md](../../docs/capacity.md#measurements) has each
run and the commands. The runs checked the balances and the versions of all accounts, and each history page. They did not scan the history.

| Row | Target | 0.3.0 | Now | Verdict |
|---|---|---|---|---|
| Memory limit | Never killed | Killed once in three runs | Not killed [with 400 MiB or more](#memory). [Killed once with 180 MiB](#constant-size), before a fix | Not shown at the full rate in 400 MiB |
| Start with an empty page cache | The full rate within 5 s | 5,000 to 12,000 commits/s in the first 8 s | At least 39,000/s from the first second; its p99 is 50 to 96 ms, and that of the next 10 to 17 ms | Met |
| 30 GB in 2 GB at 40,000/s | p99 within 20 ms for 10 minutes | 8,300 to 11,200 commits/s | 40,000/s with 18.4, 4,391 and 24.3 ms, in runs of 75 s | Missed; 10 minutes were not run |
| Page of 20 rows | 4 ms | Medians of 59 to 68 ms | 4.4, 7.5 and 5.9 ms | Missed |
| Seed | 300 MB/s, p99 within 30 ms | 182 to 189 MB/s | 237 to 291 MB/s, 11 to 15 ms | Rate missed |
| Backup | The same | 167 to 176 MB/s | 244 to 286 MB/s, 11 to 20 ms | Rate missed |
| 500 MB transaction with random keys | 30 s | Did not end in 150 s | [102 s](../decisions/bulk-work.md#a-transaction-with-random-keys), in one earlier run on a busy machine | Missed; one event loop is the limit |
| p99 beside a 500 MB `COPY` | 50 ms | 481 to 852 ms | [76 to 228 ms](../decisions/bulk-work.md#latency-beside-a-copy), in earlier runs on a busy machine | Missed; no limit shown |
| Bytes written per commit at 2 TB | 4,500; 3,500 with partitions | 7,127 | [4,241 and 3,179](../decisions/engine-layout.md#bytes-written-per-commit) with full memtables of 512 MiB, which need about 60,000 commits/s | Met in the model only |
| Failover with 4 GB of caches | p99 within 20 ms 3 s after the kill | | | Not measured |
| Four nodes of 8 GB for 30 minutes | Nothing grows | | [Smaller runs](#constant-size) found growing memory, which is fixed | Not run at that size |

## Limits of the misses

- **30 GB.** The disk served 24,000 to 28,000 reads/s, a third of what `fio` reaches, so reads are not the limit. The node took 11.9, 15.3 and 13.9 cores, compactions included, and has
  16 event loops. The p99 follows the compactions: they and the flushes wrote 2.5, 4.9 and 4.1 kB per commit, and 13, 38 and 21 of the 75 seconds had a p99 above 20 ms. In the
  second run the delay grew by about 0.3 s a second for 15 s, so the node then did about 28,000 commits/s. That run was not profiled, and no hardware limit is shown.
  Each run inherited the files of release 0.3.0's run, which has smaller memtables.
- **Page.** The commits' medians in the same runs were 4.4, 7.2 and 5.3 ms, so a page costs no more than a commit on these event loops. An idle node takes
  [1.5 to 2.7 ms](../decisions/lookups-on-disk.md#overlapped-checks).
- **Backup.** It moves each byte three times, 730 to 860 MB/s in all, through a disk that the four nodes share. Another disk of that kind read 1.0 GB/s and wrote 1.2 GB/s.
- **Seed.** Its 8 to 10 s include the node's start, the checkpoint and the installation, which were not timed separately. [A larger window](../decisions/bulk-work.md#on-a-quiet-machine) gained nothing.

## Memory

| Setup | Peak anonymous memory | Remark |
|---|---|---|
| 29 GB in 2,048 MiB at 40,000/s, three runs of 75 s | 957 to 980 MiB | |
| 3 GB in 400 MiB at an offered 40,000/s, one run of 10 minutes | 255 MiB | The history scans passed too. At 48% steal and a load average of 400 it did only 411 commits/s, so this is weak evidence |

## Constant size

The target was four nodes of 8 GB for 30 minutes, with 15 times the memory. **That was not run.** The machine had 40 to 50% steal and a load average of 200 to 490, and filled only 1 GB
for each node in 22 minutes. These runs of `constant_size` continued on that data, with 128 connections, an offered 2,500 commits/s, a partition every 200 s, and timeouts raised
to prevent handovers. The nodes fell short of that rate, so the data shrank.

| Build | Memory, MiB | Result |
|---|--:|---|
| `dcbeb1d4` | 180 | The kernel killed the primary at 172 MiB, during the first rotation of partitions |
| `dcbeb1d4` | 256 | Twice, `CREATE TABLE` failed with 53200 within 7 minutes |
| With [the routine cache's fix](../bugs/bug-routine-cache-retains-replaced-plans.md) | 256 | Passed 15 minutes with at least four rotations at 640 commits/s, and the checks of the ledger and the replicas |

In the last run, the maxima of each half minute were 157 to 179 MiB of anonymous memory, 66 to 140 MiB of log, 294 to 319 descriptors and 89 threads, without a trend. The table files fell from
559 to about 280 MiB, so it says nothing about their growth. The caches were at 5 to 58% from the second rotation on: a budget of 128 MB is tight for 13 SQL threads.

**Wrong guess:** that the ratio of data to memory can be kept at any size. A budget below 128 MB counts as 128, so the [bound](../../docs/limits.md#memory-disk-space-and-descriptors)
of the first node was 224 MiB. The manual recommended half of the memory without saying so; it now states a minimum of 256 MiB.
