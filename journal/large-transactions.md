# Large transactions in the commit pipeline

## Problem

A 500 MB transaction must replicate, stay prepared for hours if it is external, survive purge and seeding, and not
stall small commits (p99 50 ms, maximum 180 ms) or add more than 256 MB to a node.

## Where the chunks live

| Option | For | Against |
|---|---|---|
| In the log, with a retained area for open prepares (the starting design; not built) | Written twice in all | Purge, seeds, backups and replay each need a special case |
| As ordinary rows, with table files derived from them (chosen) | None of those cases exists; lost files are rebuilt from the rows | The rows are also flushed and compacted |
| As rows in RocksDB blob files (not built) | No compaction of the chunks | New file type in checkpoints, backups and `verify` |

The price of the choice, from `commit_benchmark --large-write-mb 500` on four nodes: 4.5 s of flush and 18 s of compaction
CPU, beside 28 s for building the table files.

## Latency

`faults.measure_large_transaction`: 5,000 transfers/s from 64 connections, four nodes on one 8-core machine with one disk.
One run each, so small differences mean nothing.

| State | p99 ms | Maximum ms | Added MB, primary / replicas |
|---|--:|--:|--:|
| 1 MiB chunks, not prepared in the engine | 1,655 | 1,687 | 497 / 216 to 228 |
| 256 KiB chunks; chunk reads bypass the block cache | 166 | 232 | 362 / 10 to 14 |
| Table files written back 1 MiB at a time | 289 | 397 | 397 / 16 to 22 |
| After the fix of a memory leak in engine point reads | 15 and 49 | 72 | 131 / not recorded |

- The first guess for the 1.6 s was one long stall. A trace showed that sequencing never paused for more than 73 ms. Each small
  commit waited about 20 ms behind a 1 MiB chunk, 64 connections at 20 ms carry less than 5,000/s, and the rest was queueing.
- Bounded writeback cut the log syncs above 30 ms from 17 to 2 in a run. It did not improve the p99 of that run, which
  was still dominated by queueing.
- The leak (300 to 400 bytes per read) caused page faults on fresh memory, which are slow on a virtual machine. It
  inflated the first three rows, so their gains are upper bounds.
- A pause after each chunk seemed unnecessary after that one good run. Repeated runs missed the p99 in half of the cases, so the
  uploader now pauses for as long as a chunk took if other transactions committed meanwhile. Six alternating pairs on two machines:

  | | p99 ms | Maximum ms | Duration s |
  |---|---|---|---|
  | Without the pause | 51, 76, 96; 66, 184, 63 | 94, 113, 156; 107, 257, 99 | 18 to 22 |
  | With it | 16, 14, 70; 59, 60, 121 | 103, 74, 168; 121, 184, 236 | 23 to 30 |

  It lowers the p99 in five pairs, leaves the maximum alone, and makes the large transaction a third slower under load.

What remains is the ingestion: 50 to 80 ms in which no commit is published. It flushes the memtable twice and syncs the
manifest three times.

On 32 cores, before the pause, one run each gave a p99 and maximum of 61 and 120 ms (`COMMIT`) and of 131 and 201 ms (prepared).
