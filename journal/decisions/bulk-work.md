# Large transactions, seeds and backups beside a ledger that exceeds the memory

The targets were 30 s for 500 MB with random keys, a p99 of 50 ms beside a 500 MB `COPY`, and 300 MB/s with a p99 of 30 ms for seeds, backups and restores.
Only the restore reached its rate. No hardware limit was shown for the others. [Later runs on a quiet machine](../measurements/large-ledger.md) supersede the figures of seeds and backups.

All runs are `run.py ledger_events` on a shared 32-core machine with one shared disk (1.2 GB/s of direct writes, 1.0 GB/s of reads). Unless stated, four nodes of 400 MiB
hold 4,000,000 transfers each, on 12 cores, beside 4,000 commits/s. Each run checked the balances and versions, but scanned no history. "Old" is release 0.3.0, so a
comparison includes all other changes since then.

## A transaction with random keys

38% of its CPU time was the foreign key checks' lookups in the spilled write set. Each read, checksummed and decoded a block of 32 KiB, after a test of every run of every
keyspace. Blocks now have 48 writes, and a keyspace lists its own runs. With that change alone, lookups were 24% of a transaction four times as large.
Row locks are also compacted every 1,024 after the first 16,384, to keep their hash slots in the CPU's cache; that gain was not measured by itself.

| | Old | New |
|---|---|---|
| 300,000 transfers on one node and 6 cores, s | 38.6, 23.1, 29.6 | 9.6, 9.6, 11.2 |
| Steal in those runs, % | 22, 2, 7 | 2, 1, 10 |
| Peak anonymous memory, MiB | 209, 208, 209 | 146, 138, 129 |
| 1,500,000 transfers (475 MB) on four nodes, one run | Not repeated; it had not ended in 150 s on 13,000,000 transfers | 102 s, of which 27 for `COMMIT`; p99 77 ms |

In the last run the caches shrank to 5%. Its 6,000,000 compact locks take 9 to 20 bytes each, and cannot be spilled. With the table files in the page cache, the statement
took 42 s on one busy core, with a flat profile. Reaching 30 s needs less work for each row, such as key range locks and one sorted pass for uniqueness and foreign keys.

A later profile of 700,000 transfers on one node (`dcbeb1d4`, `memory_budget_mb=200`, 51 s of CPU time at about 50% steal) found nothing left to tune:

| Share of the CPU time | Work |
|--:|---|
| 22% | Locks and uniqueness checks of the inserted keys. Half of that is `CompactLocks` |
| 20% | Foreign key checks, mostly lookups in the spilled write set |
| 12% | Sorting and spilling the write set, on other threads |
| 12% | The kernel's rescheduling interrupts, which the overloaded machine inflates |
| 9% | The largest two functions of the server together: the hash set of compact locks, and `CompactLockSet::GetModes` |

The rows overlap. Removing the first two entirely would not bring 102 s to 30, so nothing was changed.

Publishing added no timeout: with a publication the transaction took 55 s on one node, and `pg_recvlogical` received its 555 MB in 14 s, for 12 of which it was busy itself.

## Latency beside a COPY

| 500 MB | Seconds | p99, ms | Maximum, ms | Peak anonymous memory, MiB | Steal, % |
|---|---|---|---|---|---|
| Old | 31, 30, 32 | 481, 852, 799 | 758, 1,077, 1,001 | 240, 241, 240 | 3, 3, 2 |
| New, before the next change | 36 | 672 | 872 | 203 | 0 |
| Staged files verified in reads of 256 KiB instead of 4 MiB | 39, 34, 39 | 228, 98, 76 | 470, 213, 205 | 210, 199, 206 | 1, 3, 12 |

**Wrong guess:** that the upload needed a better pace. Most of its seconds had a p99 of 15 to 30 ms. The p99 of the run came from the two or three seconds in which all
nodes verified their files at the full rate of the disk. What remains is one stall of 200 ms at the commit, probably the ingestion, and single slow seconds of unknown cause.

The commit "Experiment with an upload window", which is reverted, adapts the number of chunks in flight to their latency. One run on a saturated machine took 68 s against 42 s for
300 MB, with no better p99, which decides nothing.

In a `COPY` of narrow rows, 40% of the CPU time is the row lock and its uniqueness lookup, 12% parsing and 7% the staged files. Remembering an empty key range would save the
lookup, 15%; it was not built.

## Seeds, backups and restores

A receiver synced each MiB before it requested more. It now starts the writeback and waits only for the previous one, and a donor reads 1 MiB for eight requests. A backup uses the
seed's request window, a restore copies four files at a time, and both rate limits are 500 MiB/s instead of 200. These were measured together, with a load average of 100 from
other processes, whose scheduling delays keep the window small. The times include the checkpoint, the verification and a node's start, for only 1.0 to 1.4 GB.

| | Old MB/s | Old p99, ms | New MB/s | New p99, ms |
|---|---|---|---|---|
| Seed | 62, 77, 65 | 127, 77, 383 | 80, 91, 166 | 46, 35, 17 |
| Backup | 131, 154, 151 | 118, 56, 67 | 96, 84, 127 | 37, 43, 21 |
| Restore | 295, 290, 311 | 55, 45, 71 | 377, 351, 607 | 52, 63, 27 |

The backup became slower. In three alternating pairs of the new build, it ran at 96 to 111 MB/s with a p99 of 26 to 34 ms, and without the window at 196 to 212 MB/s with 39 to 60 ms.
The window is the default, and `--rate-mb-per-second 0` turns it off. A target delay of 4 ms instead of 2 gave 169 MB/s for a backup and 150 for a seed in one run, but exceeds the queue
that `RequestWindowTest` allows.

### On a quiet machine

**Wrong guess:** that the window had made the backup slower. The load average of 100 had. Without other processes, the same code is 1.5 times as fast as release 0.3.0.
Four nodes with 2.0 to 2.4 GB, beside 6,000 commits/s; three alternating runs with at most 0.1% steal:

| Backup | MB/s | p99, ms |
|---|---|---|
| Release 0.3.0 | 175, 167, 176 | 14, 20, 13 |
| With the window. Kept | 286, 244, 253 | 11, 20, 18 |
| Also verifying four files at a time | 290, 290, 229 | 243, 217, 328 |
| Also a target delay of 4 ms | 261, 282, 260 | 317, 356, 258 |

| Seed | MB/s | p99, ms |
|---|---|---|
| Release 0.3.0 | 189, 182, 187 | 14, 16, 13 |
| With a target delay of 2 ms. Kept | 255, 291, 237 | 11, 15, 13 |
| 4 ms | 262, 248, 286 | 13, 14, 14 |

A larger window gains nothing, so it is not the limit. A backup reads, writes and reads each byte again, which is 730 to 860 MB/s on the one disk. Four verifying threads only
moved that disk's queue in front of the log syncs; the commit "Verify the files of a backup four at a time" is reverted. An encrypted backup and a restore still
use four threads, and were not measured here.

The window takes scheduling delays for a full queue. At a load average of 400 and 48% steal, a backup of 961 MB took 220 s, while the commits got 14% of their offered rate.
That is the intended order of priorities, so it has no floor.

## Deleting the inputs of a large compaction

Eight large memtables exceed the 2 GiB above which `file_reclaimer` stopped pausing. That is the suspected cause of the slow seconds in [Engine layout](engine-layout.md).
Its steps now grow with the backlog instead. The effect is not measured.

## A ledger of constant size

`run.py constant_size` ran once for 100 s with four nodes of 300 MiB, 5,000 commits/s and a partition every 10 s. The p99 was 16 ms at 6% steal, the table files stayed
at 108 to 132 MiB, and all checks passed. Its default of 8 GB for 30 minutes was not run then. Its idempotency keys are unique within a partition only.
