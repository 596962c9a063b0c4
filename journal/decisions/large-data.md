# Restart, memory and disk reads with large data

All figures are from 8-core EPYC virtual machines on shared hosts. [performance-0.2.0.md](../measurements/performance-0.2.0.md#data-larger-than-memory) has the final ones.

## Restart

With `max_open_files=-1`, `DB::Open` opens every table file, reads its footer and properties, and loads its pinned filter. At
2 TB that is 32,000 files and up to 11 GB of filters.

| Option | Outcome |
|---|---|
| More opening threads | Still proportional to the data |
| A bounded table cache | An evicted file is opened again by whichever thread reads it, so an event loop would block in `open`, or on RocksDB's loader mutex |
| `kBlockCacheTier` for files that are not open | In 7.8.3 `TableCache::Get` then reports "may exist" with an OK status, which is indistinguishable from a row. Rejected from the source |
| Open with a table cache of 10, lift the limit with `SetDBOptions`, open the rest in the background, and refuse cache-only reads until then | Chosen |

A missing file still fails the opening, from the directory listing. A wrong size or a damaged footer now stops the node
moments after its start, as a damaged data block always did.

`engine_open_benchmark --drop-caches`, milliseconds, three runs. The descriptor limit of 20,000 could not be raised, so
32,000 files were not measured.

| Files | Before | First read | All files open |
|---|---|---|---|
| 200 | 48, 33, 27 | 18, 21, 19 | 39, 39, 51 |
| 2,000 | 85, 94, 73 | 43, 53, 48 | 168, 211, 238 |
| 19,000 | 777, 691, 690 | 497, 341, 450 | 1,619, 1,781, 1,687 |

These files have almost no filter, so the table understates the gain: the cost that was proportional to bytes is gone. What
remains is 10 to 20 µs a file. Two fifths of it are RocksDB's repeated directory listings, and the rest is the MANIFEST and copies of
the file list. Caching the listing would save about 0.25 s at 2 TB, and a stale listing would make RocksDB miss a write-ahead
file, so I left it.

**Wrong guess:** that opening files explained the earlier 2.0 s at 20 GB. That figure included the script's own emptying of the
page cache, 0.5 s at that size. Without it, in alternating starts after `kill -9`, the old binary took 1.22, 0.81, 1.14 and
0.96 s, and the new one 1.29, 1.24 and 0.73 s: at 300 files the replay dominates, and there is no measurable gain.

## Memory that grew for 15 minutes

The per-component metrics were enough to find it: on a replica, `engine_block_cache_bytes` grew as fast as the process. Two
nodes, 40,000 `transfer_pipelined`/s, `memory_budget_mb=4000`; the replica's anonymous memory in MB, one run each:

| Variant | Minute 2 | Minute 8 | Minute 14 |
|---|---|---|---|
| Before | 929 | 1,316 | |
| Open files own their whole filters and indexes | 867 | 924 | 970 |
| Also, whole filters only after any 1,024 point reads | 887 | The same cache size as above until it was stopped | |
| Also, whole filters only after frequent point reads | 850 | 859 | 853 |

- RocksDB releases a pinned filter when its file is deleted, but does not erase it. On a node without reads nothing evicts it
  until the cache is full. This was 55 MB a minute.
- The filters of live files were the other 8 MB a minute. A replica does not read them, so it now writes partitioned ones past
  32 MiB. The cost: after a failover, lookups in those files are slower (see [engine-cpu.md](engine-cpu.md)) until compactions
  rewrite them.
- The third row failed because the benchmark's replica lag probe is a point read. The rule needs a rate.
- The primary was level at 3,435 to 3,453 MB from minute 6, when its row cache was full. The old binary was level too between
  minutes 6 and 8, so this setup did not reproduce the primary's 20 MB a minute.

## A lowered budget

Whole filters that do not fit are now evictable, which bounds the memory, but a miss then reads a megabyte. So a start that
hits the limit rewrites the whole files within their levels. Lowering the budget from 1,000 to 475 MB at 20 GB rewrote 57
files in about a minute, with 8,600 to 9,000 commits/s meanwhile instead of 10,000.

## Disk reads per commit

At 20 GB in 950 MiB a transfer caused 1.8 disk reads, where I expected one account block and half a filter partition. `strace`
of `preadv2` showed 3,950 failed `RWF_NOWAIT` reads in ledger files, but only 1,880 blocking reads after them. RocksDB treats a
filter that it cannot read as a match, and goes on to the index and the data block; every failed `RWF_NOWAIT` read starts a disk
read. A point read now stops at its first miss. Scans do not, because their misses in several levels are all needed.

| Alternating, two runs of 15 s per start | Reads per commit | Commits/s |
|---|---|---|
| Before | 1.83, 1.68, 1.77, 2.17 | 10,800, 11,600, 11,400, 10,100 |
| After | 1.20, 1.28, 1.48, 1.36, 1.25, 1.57 | 10,300, 10,600, 11,100, 12,000, 13,800, 10,400 |

**Wrong guess:** that the disk's operation rate was the limit, since both servers ran at 21,000 to 23,000 reads/s. A third fewer
reads gave no measurable throughput.

| Also tried | Outcome |
|---|---|
| `memory_budget_mb` of 300, 475 and 800, before that change | 1.5 to 1.9, 1.8 to 2.2 and 2.0 to 2.3 reads: the page cache holds the same blocks, and in less memory. Throughput about equal, lowest at 800 |
| 6 or 8 event loops instead of 4; 1,024 connections | 10,500 to 12,000 commits/s against 11,900 to 12,600 |
| Ribbon filters in the last level | 30% smaller by their design; the load that would have measured it filled the disk. Not adopted |

The same machine does 31,000 commits/s on a small ledger. At 20 GB the event loops are 90% busy or runnable while 30% of the CPU is
idle, and the profile is flat: lookups are under a third of the loops' time, and wakeups are the largest single item. A miss costs a
failed lookup, two wakeups and a second lookup on another thread, and a pipe round trip takes 70 µs on these machines.

## Waiting for the disk on the event loop

A lookup that misses now submits that one read through io_uring, suspends its fiber, and starts again. Suspending inside RocksDB would save the repeated
lookups, but its thread-local `SuperVersion` fails an assertion when a second lookup starts on the same thread.

100 million rows (10 GB) in 530 MiB, `transfer` from 256 connections, runs of 5 to 6 s:

| Variant | Commits/s | Server CPU per commit (µs) |
|---|---|---|
| Blocking pool, 4 event loops (the default on 8 cores) | 8,800-13,100, median 11,800 | 389-534 |
| io_uring, 4 event loops | 11,200-13,000, median 12,700 | 345-412 |
| Blocking pool, 6 event loops | 11,300-12,600 | 418-460 |
| io_uring, 6 event loops | 15,000-16,500 | 343-372 |
| The same with 90% of the block cache reserved for filters; also with `memory_budget_mb=400` | 14,100-16,900; 15,800-16,800 | 322-421 |
| No memory limit, 4 event loops | 23,600-25,000 | 200-205 |

Futex calls fell from 15% of the server's time to 3%. The loops now do all the work, so their number matters: with four they are 99% busy while a quarter of
the CPU is idle. Of the server's time, 16% is the kernel's buffered read (page allocation, cgroup charge and the exit to the hypervisor) and 18% is sending replies.

**Wrong guess:** that the read only has to fill the page cache. At 20 GB that version made 1.44-1.46 disk reads per commit against the pool's 1.14-1.29, and was no
faster (10,000-12,800 against 11,700-12,400). The likely cause is that the second access moves a cold page to the active list, where it displaces filters. The repeated
lookup now takes the block from the read's buffer. At 10 GB, in three alternating runs of 8 s, the gain of that step alone is within the noise:

| Variant | Commits/s | Reads per commit | Server CPU per commit (µs) |
|---|---|---|---|
| Blocking pool, in a build that also lacks other changes | 11,000-11,800 | 1.16-1.21 | 427-457 |
| io_uring, second read from the page cache | 11,500-14,000 | 1.25-1.44 | 321-421 |
| io_uring, second read from the buffer | 12,400-13,500 | 1.16-1.42 | 335-382 |
| The same with 6 event loops | 14,400-15,900 | 1.22-1.38 | 356-406 |

Ribbon filters in the last level, with `optimize_filters_for_memory`, were tried after a full compaction, with 6 event loops. They lowered the reads from 1.22-1.30 to
1.07-1.16, but gave 18,700-20,900 commits/s against 18,100-23,000. Not adopted; they would help where disk operations, not cores, are the limit.

## Keeping cold blocks out of the page cache

At 10 GB in 530 MiB, lookups were 26% of the server's time, and the buffered read 16%. A failed `RWF_NOWAIT` read already starts that read, so
`cachestat` now asks first, and a first miss uses `O_DIRECT`. Direct reads alone would lose the page cache for filters and warm rows; a block
that misses twice is therefore admitted. The machines' speed changed twofold between runs, so small differences mean nothing.

| Change | Result |
|---|---|
| Direct first miss; `transfer_pipelined`, six runs each in three alternations | 26,900-29,600 commits/s against 23,900-27,300; 181-200 µs against 198-240; 7 kB read against 10.5. Adopted |
| Ribbon filters, and no pinned filters in the last level | 1.20 reads against 1.26-1.31, on data from different loaders. Adopted for the 7 GB that it saves at 2 TB |
| One `io_uring_submit` for up to eight reads | Device notifications fell from 3.2% to 1.6% of the profile, with no visible gain. Dropped |
| Evicting the output of deep compactions; 256 KiB of compaction readahead; 90% of the cache for filters | Within the noise. Dropped |
| Compaction writes paced by the backlog | p99 12-17 ms against 14-25 at 20,000/s: within the noise. Kept, because it bounds the burst of up to 15 compactions, which these runs never reached |

**Wrong guesses.** That direct reads would save reads by protecting the filters: they saved bytes and CPU, but hardly a read. That
`soft_pending_compaction_bytes_limit=0` always allows parallel compactions: `SanitizeOptions` replaces it with the hard limit. The runs had that
value, with backlogs too small for it to matter. And that cold reads explained the 12,000 commits/s: the same code gives 22,000 on 8 cores and 63,000 on 32.

Loading 100 million rows through SQL took 461 s. `ledger_load_benchmark` ingests them in 35 s, which made 46 GB practical.

## Compaction debt in a bulk load

Eight loaders wrote 300,000 rows/s and left 22 GB on disk for 13 GB of data. RocksDB runs one compaction until level 0 has 14 files
or 16 GB are pending. Transfers need a fraction of that one thread, so the setting stayed, and the benchmark's load now waits
for the compactions.

## A write stall that never ended

The fault audit found a primary that stayed throttled. RocksDB reports the start of a memtable stall when the stalled write
returns, which is after the flush thread has reported its end. A signed count of the notifications would be wrong for a
database that opens in a stall, so a notification now only prompts a query of the current state.

## Final measurements

- The ratio to PostgreSQL at 20 GB is 3.6 in alternating runs on two machines, and 2.8 on one machine without alternation. The hosts'
  load moved both servers by more than that difference, so the target of 3 is not reached reliably.
- Two concurrent bulk deletions stalled the engine for 4.3 s, and a seed raised the p99 to 18 s. See [large-transactions.md](large-transactions.md) and
  [seeding.md](seeding.md).
- At 20 GB only 15% of the ledger was deleted, because half would have taken an hour.
