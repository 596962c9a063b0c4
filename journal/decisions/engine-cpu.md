# Engine CPU per transfer

## Problem

A transfer writes four keys on each of four nodes, and reads an account and an absent ledger id on the primary. The budget
for writes was 15 µs per node. With RocksDB's defaults and partitioned filters, the first run took 28 µs to write, 14 µs in
the background and 37 µs to read. A third of the profile was skip list searches: cache misses, not instructions.

All figures are CPU microseconds per transfer from `build/engine_benchmark --primary` with jemalloc preloaded. The machines
were shared, and the same binary varied by a factor of two between hours, so only figures in one table are comparable.

## Memtable

| Option | Outcome |
|---|---|
| Append to a vector with a hash index, and sort at the flush | Cheapest insert, but the first range scan would sort up to 500,000 entries on an event loop. Not built |
| Sorted runs that the writer merges | A large merge stalls the writer, and a scan seeks in many runs. Not built |
| A B+tree with 16 key bytes in each node, optimistic lock coupling and huge pages | Chosen |

8-core EPYC virtual machine, 10,000,000 accounts, 2,000,000 transfers, three runs each (`--rocksdb memtable=skip_list`):

| Host | Memtable | Write | Background | Absent key | Present key |
|---|---|---|---|---|---|
| Quiet, side by side | Skip list | 8.1, 9.6, 14.9 | 3.4, 3.5, 4.7 | 3.1, 3.7, 5.1 | 7.8, 8.8, 12.4 |
| | B+tree | 3.7, 3.4, 4.6 | 4.1, 4.3, 5.7 | 2.3, 2.2, 2.9 | 6.9, 6.7, 9.1 |
| Busy, alternating | Skip list | 28.6, 29.1, 23.6 | 7.4, 7.4, 5.8 | 9.6, 9.7, 7.7 | 21.9, 22.2, 18.3 |
| | B+tree | 7.1, 7.6, 5.5 | 6.4, 7.4, 6.8 | 3.7, 4.1, 3.4 | 14.5, 15.8, 12.4 |

The tree's nodes take more memory, so a memtable holds fewer rows and compactions write more (450 against 335 bytes per
transfer in these short runs). That is the higher background time on the quiet host.

Two mistakes came with it:

- **A leak of about 300 bytes per read.** RocksDB's default `MemTableRep::Get` never deletes its iterator. No test noticed; a
  bulk load exhausted 32 GB. `ReadsRetainNoMemory` now checks it. The quiet rows above, and the next two tables, were measured
  with the leak.
- **Stalls of 8 to 10 ms** at the first touch of each huge page on a virtual machine. Pages are now pooled, and new ones are
  touched on a background thread.

## Other changes, each alone

32-core machine under other load, 5,000,000 accounts, 1,000,000 transfers; one run each, all at the same time.

| Variant | Write | Background | Absent key | Present key | Decision |
|---|---|---|---|---|---|
| B+tree, static library, partitioned filters, LZ4 in the last level | 6.4 | 11.7 | 4.3 | 14.1 | Reference |
| Shared RocksDB library | 7.4 | 12.8 | 6.0 | 17.0 | Static: no calls for thread-local variables |
| Whole, pinned filters and indexes | 5.5 | 10.1 | 2.5 | 9.1 | Used while they fit a third of the cache |
| Pinned partitions | 6.8 | 12.5 | 4.5 | 14.5 | No gain |
| No concurrent memtable writes | 6.2 | 10.5 | 4.2 | 13.5 | Within the noise; kept concurrent |
| Huge pages for the whole heap | 6.1 | 11.1 | 4.6 | 12.7 | Within the noise |

In a second such batch, removing LZ4 from the last level lowered the background time from 14.2 to 9.5 µs, and a level-0
trigger of 8 instead of 4 (with two minor options) lowered it to 8.5 µs. So the first two levels in use are uncompressed, and
compression starts at a few gigabytes.

**Wrong guess:** that the search inside blocks dominates a read. With 8,000,000 accounts:

| Variant | Present key |
|---|---|
| Defaults | 10.7 |
| Index restart interval 8 | 10.7 |
| Hash index in data blocks, restart interval 4 | 11.3 |
| Both | 10.6 |
| Both, 8 KiB blocks | 10.7 |
| No block cache, page cache only | 9.2 |

Nothing was adopted. Without a block cache, partitioned filters and indexes would be read again for every lookup.

## Compaction priority

Four nodes and the client on 8 cores, `transfer_pipelined` at 25,000/s, three alternating 25 s runs on a noisy host.

| Nice value of compactions | p99 (ms) |
|---|---|
| 0 | 22.3, 4.2, 20.5 |
| 8 | 11.1, 7.8, 14.7 |
| 19 | 11.6, 16.2, 159.7 |

8 is the default; the evidence is weak. The outlier at 19 fits a starved thread that holds RocksDB's mutex, but I did not
confirm that.

## Distance to the limit

On the quiet host a node spends about 8 µs per transfer, or 2 µs per key. A tree insert needs about two cache misses, roughly
0.3 µs here. Most of the rest is RocksDB's work per key in Debian's build, which has assertions and a software CRC. A row that
misses the row cache costs about as much as all four writes.

## Large data

[performance-0.2.0.md](../measurements/performance-0.2.0.md#data-larger-than-memory) has the results.

- A load of random ids reached about 6 GB with one compaction thread (a quarter of 8 cores, less the flush thread), and had
  3.6 GB of pending compactions by then. The limit is now half of the cores. RocksDB still runs only one compaction until level 0
  has 14 files, so I saw no gain from it in the load.
- One run ended with 370 more ledger rows than acknowledged commits. A benchmark process from the run before had survived its
  `SIGTERM`, as designed, and retried its unfinished transfers on the restarted server. Repeating that sequence gave 70 such late
  rows; twelve counts of a cold or just-written ledger without it were exact, and so was the repeated run.
