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

`tools/benchmark/run.py large_transaction`: 5,000 transfers/s from 64 connections, four nodes on one 8-core machine with one disk.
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

On 32 cores, before the pause, one run each gave a p99 and maximum of 61 and 120 ms (`COMMIT`) and of 131 and 201 ms (prepared).

## Where the slow commits waited

With the pause, five of nine runs still missed the p99. The guess was the ingestion, which stalled publication for 50 to 85 ms.
That was wrong: one such stall delays about 400 of 160,000 commits, and the p99 needs 1,600. A temporary trace of every log write,
engine call, file deletion and fiber run above 10 to 15 ms, beside the client's 100 ms intervals, showed this:

| Event | Slowest commit | Cause | Change |
|---|--:|---|---|
| The end of the level-0 compaction of the chunk rows | 50 to 154 ms, for 0.5 s | Each node unlinks eight 64 MiB files. With `discard`, each takes 10 to 44 ms, and log syncs wait behind it | `base/file_reclaimer.h` truncates unlinked table, log and spill files by 2 MiB every 8 ms |
| That compaction itself | Up to 205 ms, for 2 s | Four nodes keep 1 MiB or more each in the disk queue. Once a commit takes over 13 ms, 64 connections carry less than 5,000/s, and the backlog grows until the compaction ends | Writeback in steps of 256 KiB |
| The first chunk | 33 to 66 ms | It held all 2 MiB below the large-write threshold | It is split like the others |
| 30 s after the first spill | 38 ms | Probably the kernel's writeback of the whole spill file; not isolated | Spill files of write sets are written back as they grow |
| 2.5 to 3.5 s into the build | 32 to 57 ms | Four builders at full speed | Nice +8, and a pause as long as each chunk took while small commits run |
| Ingestion | 83 to 97 ms | `strace`: 22 ms in one `openat`, the first to return descriptor 128. The kernel doubles the descriptor table and waits for an RCU grace period | The server reserves 16,384 entries at startup |
| | | One sync per staged file; reading the metadata back loaded a 256 KiB chunk from each level-0 file (7 ms) | Both are skipped |
| `COMMIT PREPARED` 25 s after the prepare | | The memtable had filled again, and its flush, 175 ms, would have been inside the ingestion | `FlushBeforeLargeCommit`; the slowest commit of that run took 69 ms |

The second flush of an ingestion takes 3 to 13 ms. It stays, because the conflict check depends on it.

Prepared runs on two 8-core machines, in alternating order. All have the reclaimer, the split first chunk, the spill writeback and
the flush before the commit; none has the ingestion changes for descriptors and metadata.

| Writeback step | Chunk | Build pauses | p99 ms | Maximum ms | Duration s |
|---|---|---|---|---|---|
| 1 MiB | 128 KiB | Yes | 59, 22; 159, 14 | 88, 84; 205, 74 | 24 to 59 |
| 256 KiB | 128 KiB | No | 18, 20; 15 | 73, 82; 72 | 33 to 41 |
| 256 KiB | 128 KiB | Yes | 14, 15; 11 | 101, 80; 68 | 38 to 47 |
| 256 KiB | 256 KiB | Yes (chosen) | 19, 27; 15, 12 | 90, 76; 63, 79 | 31 to 42 |

- The writeback step decides the result. Flushing a memtable takes as long with either step (105 to 145 ms).
- Build pauses gain about 4 ms of p99, and stretch the build from 4 to 9 s. They are off while only large writes run, so that
  parallel bulk loads keep their speed.
- Chunks of 128 KiB gain about as much, but halve the upload rate wherever the round trip limits it, so they stay at 256 KiB.
- The reclaimer, the split chunk, the spill writeback and the builder's priority were measured only together: the p99 of two runs was 37 and
  24 ms, against 50 and 23 ms before, and no slow interval coincided with a deletion any more.
- Reserving the descriptor table and not reading the metadata cut the ingestion from 60 to 83 ms to 20 to 57 ms on the same machine.
- Blob files would avoid the compaction, but not the deletions, and they add a file type to checkpoints, backups and `verify`. Not built.
- A longer chunk pause while chunks take over three times as long as the fastest one gave a p99 of 16, 15, 13 and 13 ms, against 16, 15,
  20 and 13 ms. That is within the noise, so it was dropped.
- A large prepare's lock rows shrank from 512 to 128 KiB, because storing them delayed commits by up to 52 ms. Not measured by itself.

Before (4533c11) and after (c6a0c7f), alternating on one machine:

| | p99 ms | Maximum ms | Duration s |
|---|---|---|---|
| `COMMIT`, before | 101, 89, 49, 155, 97 | 217, 140, 136, 268, 179 | 22 to 36 |
| `COMMIT`, after | 13, 12, 13, 31, 11 | 34, 32, 28, 72, 33 | 31 to 34 |
| Prepared, before | 174, 149, 141, 241, 75 | 286, 224, 274, 355, 183 | 26 to 35 |
| Prepared, after | 13, 13, 16, 53, 11 | 54, 54, 39, 96, 31 | 31 to 47 |

The fourth round was slow for both versions. In the same minutes, five consecutive runs on a second machine had a p99 of 210, 8,782, 73, 209
and 1,180 ms, between runs of 10 to 20 ms, and an unrelated virtual machine of the same pool showed 40 to 50% steal time. The second machine had
1,641 s of steal time since its boot, and the first 344 s. Steal time was not recorded per run, so the cause is inferred. Twelve further runs on
each of the two, with steal time recorded (at most 0.15 of 8 cores), had a p99 of 6 to 13 ms and a maximum of 17 to 56 ms. Ten runs on a third
machine had 7 to 12 ms and 22 to 45 ms.

## The slow scan of the 500 MB fault tests

On the simulated disk, a scan of 500 MB took 11 to 13 s, and over 30 s on a slower machine after a second generation, so that two scans
exceeded a client's timeout of 60 s. Tombstones and chunk rows were the suspects; neither mattered. FUSE with direct I/O has no page cache,
so the engine's readahead, a `posix_fadvise`, did nothing, and each 4 KiB block was one request. Every file system without `RWF_NOWAIT` now
gets RocksDB's buffered readahead.

| Part of one test | Before | After | Change |
|---|--:|--:|---|
| One scan | 11 to 13 s | 2 s | Buffered readahead |
| `verify` of four nodes | 97 s | 66 s | Passes are sized by keys instead of log bytes: one instead of five |
| | 66 s | 10 to 20 s | Keys are read in order instead of in hash order |
| Log check | 28 to 46 s | 12 to 14 s | The four dumps run in parallel |
| Python clients | 1.7 cores | 0.7 cores | psycopg's ctypes binding released the GIL in each libpq call; 70% of the time was futex calls |
| Whole test | 276 s | 115 s | The two prepared tests take 170 to 200 s |

The first and the last two rows compare a 32-core machine (before) with an 8-core one (after). No limit, workload or check of the tests changed.

Single scans still took 25 s, and 38 s with two tests on 8 cores. The cursor read 1 MiB ahead into the block cache and then read the rows again,
so a block that the cache had dropped meanwhile repeated the readahead. That explanation was not isolated. With the rows kept in the cursor, the
slowest scan of two tests on 8 cores took 13 s.

In `make test-long` on 32 cores (c6a0c7f), all 20 tests passed in 22 minutes, three at a time, in 124 to 260 s each.

## Many large commits at once

150 concurrent decisions of 2.2 MB each stalled all commits for 5 s and caused an election: each is an ingestion, which flushes the memtable twice.
One run each, on a loaded 32-core machine:

| Variant | All decisions (s) | Slowest small commit (s) |
|---|---|---|
| Admit one at a time, once level 0 has fewer than 12 files | 180 | 0.2 |
| Also apply a write of up to an eighth of a memtable as one atomic batch | 3.6 | Under 0.05 |

**Wrong guess:** that admission alone would do. An ingestion adds about ten files to level 0, so every commit waited for a compaction of the whole base level.

Two bulk deletions beside 5,000 transfers/s had stalled commits for 4.3 s. With admission the slowest commit took 434 ms, because the new check of a staged file's first
and last key iterated over all its deletions. With a limit on skipped keys it took 104 ms (one run each, 4 cores).

## Faster uploads

Nodes now build their files while the chunks arrive, and an idle primary has eight chunks in flight. A 500 MB `COPY` alone went from 14.4 to 15.1 s
to 8.1 to 9.3 s (`bulk_operations`, three alternating runs, four nodes on 8 cores). Beside 5,000 `mix` commits/s it gains almost nothing, because
each faster variant delayed them. One run on each of two machines, except the first two rows, which alternated on one:

| Variant | Seconds | p99 ms |
|---|---|---|
| Before (ba76142) | 26, 29 | 10, 12 |
| No pause between chunks | 17, 15 | 133, 109 |
| Pause for three times the latency above twice its minimum (chosen) | 27, 20 | 14, 12 |
| The same with a factor of one | 22, 25 | 41, 177 |
| Chosen, with two chunks in flight | 26, 33 (7% steal) | 17, 89 |
| Chosen, and flushed chunk rows are dropped from the page cache | 30, 24 | 14, 14 |
| No pause, and staged files are dropped too | 19, 17 | 37, 23 |

Six later pairs, with 0.5 to 25% steal, gave 26 to 53 s and a p99 of 21 to 942 ms for the chosen variant, against 30 to 70 s and 13 to 6,652 ms before.

**Wrong guess:** that the page cache was the limit. A third of the CPU time of the bulk work was the kernel's first touch of new pages, but dropping them behind the
writers did not restore the p99, so that code was removed. Each node still writes the data five times: log, flush, compaction, staged file, and
the rewrite of that file. Keeping the chunks outside the engine would save two of them. That, and separate machines, remain untried.
