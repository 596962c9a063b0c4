# Lookups in data that exceeds memory

## Problem

A ledger with random UUIDs of 12 GB in 800 MiB had a p99 of 549 ms at 8,000 commits/s in release 0.3.0. The uniqueness lookups of its postings follow
`FOR UPDATE` on a merchant, so each disk read causes a convoy. A history page read its 20 rows one after another.

## Options for the uniqueness lookup

| Option | Result |
|---|---|
| A filter of all keys of each unique index | Not built: 25 GB for 20 billion keys at 10 bits, and wrong unless rebuilt after each restart, promotion, seed and ingestion |
| A child key is absent because its parent is new | Not built: an orphan, which a trigger that skips a cascade can leave, would be overwritten |
| Scan the child's key prefix when the parent is inserted | Not built: a scan uses no filter, so it reads each level |
| A key that contains a UUID which this transaction has just generated | Chosen. It needs no state beyond the transaction |

`GeneratedUuids` has the transaction's last four results of `gen_random_uuid()`, each with the published index of that time. An insertion still takes the key's lock.
It skips the engine only if the row cache proves that no later entry has written the key, and the catalog is unchanged. So a UUID that another session has
learned and inserted is still a duplicate. What remains is a collision of 122 random bits: about 4e-27 for one insertion among 20 billion keys.
The index is mixed into the UUID, because a process that resumes from a memory snapshot repeats its random bytes. UUIDs of the client gain nothing.

The row cache had one write bound for each keyspace and shard. In a busy ledger it follows the published index, which would defeat the proof during a lock wait.
Each shard now also has 256 bounds by key hash. That change was not measured by itself.

## Overlapped row lookups

After a row of an index scan has needed the disk, the scan reads the next rows as a batch, up to its `LIMIT`. Each suspended lookup starts another fiber on the
same event loop, so cached rows start none.

## Measurements

One node with 12 million transfers (3 GB) in 400 MiB, started with an empty page cache, on a shared disk. The first four rows are three alternating pairs on six cores, which the client shares.

| Change and measure | Before | After |
|---|---|---|
| Overlap: median page of 20 rows on an idle node, ms | 3.39, 3.16, 3.42 | 2.17, 1.64, 2.39 |
| UUIDs: CPU per commit of `ledger_uuid` at an offered 16,000/s, µs | 404, 455, 368 | 270, 287, 258 |
| Its commits/s | 9,530, 9,795, 12,846 | 13,146, 16,610, 16,637 |
| Its p99, with the backlog of the start, ms | 7,012, 6,292, 3,981 | 1,802, 1,581, 336 |
| UUIDs: one statement of 200,000 transfers without its commit, single runs, s | 21.6 | 7.0 |

The runs of `ledger_uuid` took 8 s after a warm-up of 6 s. Their steal was 7.6, 4.1 and 0.4% before, and 4.7, 0.4 and 0.4% after. 40,000/s was not measured.
A statement of 1,500,000 transfers did not end in 75 s, in which it took 86 s of CPU and read 1.5 GB. It was not profiled.

## Where the reads go

Temporary counters in `Snapshot::Get`, on 120 million transfers (30 GB) and 2 million accounts in 2 GiB, at 40,000 commits/s and 800 history pages/s on a quiet
32-core machine. The disk has one queue. `fio` on a disk of the same kind gave 77,000 to 89,000 reads/s of 4 KiB, and 85 µs for one alone.

| Lookup | Per second | Data blocks read | Filter and index partitions read |
|---|--:|--:|--:|
| Rows of history pages | 16,000 | 15,600 | 4,800 |
| Idempotency keys, which are absent | 40,000 | 1,200 | 450 |
| Accounts that miss the row cache | 23,000 | 1,060 | Under 100 |
| Under a lock that has waiters | Under 100 | Under 100 | Under 100 |

**Roofline.** A page of 20 random rows needs 20 reads, so the floor is 0.4 reads per commit, and the disk allows about 200,000 commits/s. The run had 0.69, compactions
included. If no partition stayed in memory, it would be about 2.2, which is the disk's limit at 40,000/s. The limit in fact is the CPU: a lookup in RocksDB costs about
45 µs beside 20 files of level 0 (the slope between runs with two and eight lookups per commit), and it starts again after each disk read.

| Cause | Change | Gain by itself |
|---|---|---|
| During a lock wait, other keys raised the hashed write bound. The lookup then ran under the lock, and lengthened the next wait | `ErasedWrites`: a bucket has fingerprints of its last seven keys | 8 GB in 540 MiB on a busy machine: from 330 to 400 lookups a second under a contended lock, for 75% of the time, to none |
| Partitions were read one at a time after a start, and a replica never read them | `MetadataPreloader` reads them twice, which activates their pages | 1 GiB in 0.5 s. First second: 39,000 commits/s instead of 27,000, and a p99 of 54 ms instead of 322. Partition reads after 5 s: 1,300/s instead of 17,300. Single runs |
| Each of up to 24 files had 1% false positives | 16 bits for each key above the last level | Not measured by itself; 0.1% by design, for about 9% more filter memory |
| With a client's id, the postings' lookup reads a cold filter under the merchant's lock | `DependentKeyPrefetcher` looks up the prefix before the lock of the parent row | Not established: a burst of compactions ruined the run without it. With it, 4 to 5% of the lookups under a contended lock read the disk |
| `ON CONFLICT` locks a new key twice, so each idempotency key entered the row cache. So did history rows | Neither is admitted | Before, the accounts' miss rate rose from 12 to 58% in 30 s. Not measured afterwards |
| RocksDB ran one compaction until level 0 had 14 files. The backlog grew to 17 GB, and then 12 threads wrote 530 MB/s | The soft limit is 0 during a moderate backlog, which allows parallel compactions | Not measured, by itself or otherwise. [The later runs](../measurements/large-ledger.md) include it, but are too short to show a backlog |

| Rejected | Reason |
|---|---|
| Dropping the pages of compactions with `POSIX_FADV_DONTNEED` | 9,300 partition reads a second instead of 5,200, and 5.5 kB read per commit instead of 4.4 |
| A filter of key prefixes, which would prove that a transfer has no postings | Half as much filter memory again, and other semantics for every iterator. Not built |
| Subcompactions | `CompactionSpaceGuard` counts the output of a compaction on its thread. Not built |
| Overlap from a miss rate of an eighth | It looked up each key twice, and saturated the event loops at 28,000 commits/s. The threshold is now a quarter |

No new state says that a key is absent: a prefetch only loads blocks, and the lookup under the lock still decides.

**Wrong guess:** that the disk was the limit. At 10,000 commits/s it served 6,000 reads a second, and 4% of the commits caused the convoy.

## Overlapped checks

`KeyPrefetcher` reads the unique keys of a row together, and the parents of 32 foreign key events. An `INSERT` without a volatile function or a routine computes 16 rows
ahead, and keeps an error for its turn. `COPY` and partitioned tables overlap only the keys of one row, and the parents. With the overlap forced on, over 430 differential
and isolation tests passed.

An idle node with 8 GB in 540 MiB, 2 s after a start with an empty page cache; three alternating runs on a busy machine, in ms. The figures include the preload.

| Statement | Before (4f1da851) | After |
|---|---|---|
| Median page of 20 rows | 3.05, 3.63, 2.91 | 2.66, 1.90, 1.50 |
| 1,000 postings of old transfers | 531, 524, 342 | 147, 164, 73 |
| 1,000 repeated transfers, `ON CONFLICT DO NOTHING` | 305, 461, 221 | 191, 204, 140 |
| 1,000 new transfers with the client's ids | 685, 441, 240 | 63, 67, 71 |

## Planted bugs

If an erasure omits the hashed bound, the transaction simulator, `GeneratedUuidTest` and `test_lookups_on_disk.py` fail. The last two also fail if a write without
row locks omits `raised_write_bound_`. The simulator's UUID scenario detects `generated_uuid_ignores_later_write` at seed 0, and its random clients detect
`own_reservation_is_row_of_key_share` at seed 3.

## Review

An independent reader found no defect in the skipped lookup, or in `KEY SHARE` from the write set.

| Precondition | What ensures it | Test |
|---|---|---|
| A later write of the key raises its `write_index` | An installed version, the hashed bound at an erasure, or `RaiseWriteBounds` after compact locks | The UUID scenario |
| A new primary knows the writes of earlier epochs | Its bounds start at the published index, a connection stays with one epoch, and restored prepares hold their locks | A failover, a power cut and a seed, each with an open prepare |
| A write without a row lock cannot reach a known key | Its keyspace becomes reachable only by a catalog change, or its key is a row id | Index builds |
| An own write is found first | `was_held` includes compact locks | `GeneratedUuidTest` |
| An own put implies a lock that excludes `FOR UPDATE` | Reservations and unlocked writes take the general path; a savepoint that undoes the lock also undoes the put | The planted bug; `RandomizedTest` |
