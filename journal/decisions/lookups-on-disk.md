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
same event loop, so cached rows start none. The uniqueness and foreign key checks of one statement are still serial.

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
