# Index builds and bulk loads

## Problem

A concurrent build of 2,000,000 rows took 17 s against PostgreSQL's 2 s, and waited for every open prepare. `COPY` and `ADD PRIMARY KEY`
had to fit `max_transaction_size_mb`, so `pg_restore` could not load a large table. The figures are from `tools/benchmark/run.py
bulk_operations`, with four nodes on one 8-core virtual machine; [the manual](../measurements/performance-0.2.0.md#bulk-operations) has the final ones.

## Limits of each stage

CPU time for a ledger row of 80 bytes, estimated from `perf` samples of one restore. The limits are estimates too.

| Stage | Runs on | µs per row | Limit | What remains |
|---|---|--:|--:|---|
| Parse, check and encode | The session | 1.2 | 0.2 | A flat profile; only parallel parsing would help |
| Row lock and lookup of a new key | The session | 2.5, or 0 in a private keyspace | 0.3 | Cache misses in the lock shards, and a point read |
| Scan | Several threads | 0.4 | 0.05 | RocksDB's iterator |
| Sort and spill | One other thread | 0.2 | 0.05 | |
| Merge and compress | The session | 0.3 | 0.15 | LZ4 at 500 MB/s |
| Build table files | One thread on each node | 0.4 to 0.6 | 0.15 | RocksDB's builder. It limits the upload |
| Ingest | Each node | 20 to 60 ms in all | | Two flushes |
| Compact the ingested files | Each node, later | About 1 | 0 | See below |

The disk (1.3 GB/s) would allow 0.25 µs for four copies. A restore runs all stages twice, because rows are stored in key order and
`pg_restore` adds the key afterwards.

## Steps

One run each, in seconds. Each row includes the previous ones; the changes within a row were not measured separately.

| Change | `pgbench -i` | Restore | `CREATE INDEX` | Concurrently | 500 MB `COPY` |
|---|--:|--:|--:|--:|--:|
| Start (ba76142) | 18.9 | 25.3 | 4.6 | 17.3 | 21.0 |
| Sorted loads without locks; lists in the write set; 8 chunks in flight; files built during the upload | 7.3 | 12.8 | 1.8 | 3.3 | 9.8 |
| LZ4 chunks; `memchr` in the parser; parallel scan | 3.7 | 10.4 | 1.4 | 2.5 | 7.8 |
| Watched keys instead of four scans | 4.0 | 11.6 | 1.6 | 1.5 | 8.1 |

Ingesting the system rows of a commit as one file, instead of four, puts fewer files into level 0, but the restore did not get faster.

A trace of the MANIFEST showed that RocksDB 7.8 rewrites each ingested bottom-level file to clear its sequence number. Ingesting without one
would show the rows to older snapshots, so the compaction stays.

## The concurrent build

| Option | Why not |
|---|---|
| Lock and index 512 rows per transaction (before) | A commit for each batch, random memtable writes, and a wait for each row that a prepare holds |
| Writers maintain the index first, and the load goes beneath their entries | An ingestion is always newer, so it would restore deleted entries |
| A side log, applied under a short exclusive lock | That lock waits for prepares |
| Load a snapshot, enable maintenance, then correct (chosen) | |

1. Writers ignore the index while the entries of snapshot *S0* are loaded, which gives *S1*.
2. Maintenance is enabled. Each earlier writer ends or, if it is prepared, is amended. That gives *S2*.
3. An entry can be wrong in *S2* only if its row differs from *S0*, or if it differs from *S1*. The second case is a maintaining writer that an
   ignoring one has followed. A delete-only phase would hide such a change, so there is none.
4. Each such entry is compared with its row in one snapshot, corrected, and compared again after that commit. An entry that is right in any
   state after *S2* stays right, because every writer maintains it. So no row lock is needed, and no prepare is awaited.
5. A unique key is corrected under its own lock, and only if it still has the compared value. A duplicate is reported only if one snapshot has
   both rows. Writers of an invalid index check that a conflicting entry is not stale, and lock the key of a missing one that they delete.

Comparing whole snapshots took four scans, 1 s of the 2.5 s. The primary now lists up to 4 MiB of written keys, and scans only beyond that.

## Open prepares

Computing a prepare's entries at its decision would need the catalog there, and could fail on a duplicate. Instead the build rewrites the
prepare record with the entries and the locks of their unique keys, so decisions, promotion and restore are unchanged. A drop removes
the entries in the same way. A large prepare is awaited, because its entries need not fit one record.

**Wrong guess:** that the keys can be claimed in any order. A prepare that exchanged two unique values looked like a duplicate until its
removed entries came first.

## Not solved

- The stall of an ingestion grows with its files and chunks, and was measured only up to 500 MB.
- A `DELETE` costs about 3 µs per row on its session, in a flat profile, plus about 2 ms for each commit. Small batches therefore need several connections.
