# Memory, bytes written and outcome expiry with large data

Unless stated, the figures are single runs on a shared 32-core machine, which had up to 49% CPU steal.

## A node that was killed at twice its budget

The table files had been written with a large budget, so their filters were whole. With `memory_budget_mb=200` most could not be pinned, and they exceeded a
cache shard. Each lookup then read its own copy of a filter, on up to 64 threads. A heap profile had 48 MB of such copies, and the allocator retained more.

Such a filter is now ignored until its file is rewritten. A shard has at least 4 MiB, and the count and readahead of compactions follow the budget. These
changes were measured only together, on tmpfs with 3.5 GB, and the first run had the heap profiler on:

| | Peak resident memory, with 35 MB of mapped files | Commits/s |
|---|--:|--:|
| Before | 400 MiB | 1,335 |
| After | 295 MiB | 9,267 |

3,000 connections beside 64 bulk inserters then peaked at 292 MiB. **Wrong guess:** that overload was the cause. With partitioned filters, the same load in a
control group of 400 MiB had at most 271 MiB of anonymous memory before the change. The kill itself did not recur in three runs.

## Bytes written per commit

`write_amplification_benchmark --scale 2048` with the UUID ledger at 2 TB. The base level is eight memtables. It gives 7,127 for
memtables of 64 MiB. Rows with an asterisk have `target_file_size_base=256M`, with which a run takes two minutes instead of eight.

| Memtable, MiB | Level ratio | Other change | Bytes |
|--:|--:|---|--:|
| 256 | 8 | | 5,829 |
| 512 | 8 | | 5,566 |
| 512 | 8 | LZ4 below level 0 | 5,006 |
| 512 | 5 | | 4,782; 4,725* |
| 512 | 4 | | 4,241* |
| 512 | 4 | LZ4 below level 0 | 3,946* |
| 512 | 5 | A tree for each keyspace | 3,774* |
| 512 | 5 | 32 time partitions in one tree, global idempotency keys | 3,179* |

One tree therefore reaches the targets of 4,500 and 3,500, without a second column family.

## What a larger memtable affects

- `engine_sync_size_bytes` would flush it early. The compaction rate, the free space reserve and the flush before an ingestion assume 64 MiB.
- Linux would write the write-ahead file back after 30 s.
- A restart after `kill -9` took 2.0, 6.3 and 10.8 s with 72, 240 and 490 MiB of memtables. Two thirds were RocksDB's recovery, which the log replay repeats.
  Reading only the last 16 MiB cut that part from 7.4 to 0.9 s for 290 MB of write-ahead files, and the restart took 4.6 s.

Four nodes on one quiet 32-core machine and one disk, `memory_budget_mb=8000`, `ledger_uuid` at 30,000 commits/s from 1,000 connections. Three alternating runs of
60 s, each on the data of the previous one, with under 0.2% steal:

| Memtable | p99, ms | Seconds with a p99 above 20 ms | Compacted MB | CPU of the whole run, s |
|---|---|---|---|---|
| 64 MiB | 7.0, 7.4, 7.6 | 1, 1, 2 | 1,232, 629, 3,121 | 811, 965, 1,152 |
| Up to 492 MiB, flushed every 22 s | 7.1, 7.7, 12.8 | 0, 1, 6 | 0, 639, 1,664 | 773, 924, 1,023 |

The worst seconds, with a p99 of 39 to 66 ms, were in the run in which all four nodes compacted level 0. At this rate the limit of 22 s flushes 250 MB, not a full memtable,
so the model's row for 512 MiB applies from about 60,000 commits/s. The price is the replay of up to 22 s of the log after a crash.

## Outcome expiry

A sweep read every outcome, and began again in each epoch. From group format 4, a decision also writes a row whose key is its uptime and gid. A sweep stops at
the first unexpired one, and its deletions are its progress. It deletes the outcome without reading it. A keyspace for each period would avoid those rows, but
needs a lookup in each for every gid; it was not built.

Older outcomes lack such a row, so full scans continue until one of them finds none. The version of an outcome says whether it is indexed. **Dropped:** to infer
that from the uptime at the finalization. A failover sets the uptime back by any amount if the group had no outcome before, and a new group scanned a week of
outcomes once.

The transaction simulator detects three planted bugs, at seeds 0, 0 and 83.
Neither the time of a sweep nor the cost of the additional row is measured.
