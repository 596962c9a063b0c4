# Query planning and execution

## Problem

The main job is point writes, which must cost about a microsecond beyond the transaction layer. The same
executor has to run joins, subqueries and foreign keys with PostgreSQL's results, in bounded memory, with a
small planner. Unless noted, figures come from a shared 32-core machine at a load average of 20 to 55, so
they are server CPU times, taken in consecutive runs of the old and the new build and not alternately.

## One executor, with slots

A separate fast path for key writes would have repeated the constraint and index logic. Instead every
operator reads and writes one array of values, and each thread reuses the operator tree of a small plan.
In a profile of `transfer_pipelined` at 256 connections, the executor and evaluator were about 5% of the
server's samples; the transaction calls below them were 24%. A fast path was therefore not built.

Operators are pulled, not pushed, because a suspended portal would otherwise need its own fiber.

## No snapshot for a single key

A snapshot waits until the commits that the transaction depends on are published, which would hold a busy
row's lock through a log sync. A statement that locks one row by a unique key therefore reads the newest
version under its lock. Two cases were wrong on paper and keep the snapshot:

- Several keys (`IN`): two rows inserted by one commit between the lookups would be half visible.
- A further condition on a locked row: PostgreSQL does not wait if the committed version fails it. The
  executor tries the lock first, and reads the snapshot only if the lock is busy.

## Joins without statistics

Statistics would need sampling, storage and plan invalidation, and a plan chosen for a small ledger table is
a disaster once it has grown. Every table is assumed large. That made whole-table joins use one index lookup
per row. Wall times for 1,000,000 entries and 100,000 accounts, one run each, on the loaded machine:

| Method | Join and group | `NOT EXISTS` |
|---|--:|--:|
| Index lookups only | 6.8 s | 9.0 s |
| Lookups, while a hash table is built at the same cost (kept) | 1.2 to 1.5 s | 0.8 s of CPU |
| PostgreSQL 15 | 0.9 s | 0.1 s |

The build never costs more than the lookups have, so the total stays within about twice the better method.
The first cost ratio, 8 sequential rows per lookup, was a guess; a lookup measured about 7 µs against 0.3 µs
per row, so it is now 20. The effect of that change was within the noise.

Timing generated queries against PostgreSQL found three plans that read a whole table for one row or
repeated a subquery 490,000 times: a left join with a strict condition on its right side, a join with a
subquery in `FROM`, and a cross product chosen before a lateral subquery. Each has a rule now.

## Spilled hash tables

A partitioned hash join would be a second join operator and cannot serve a subquery. The spilled table is a
sorted file with a sparse index instead, and a join sorts its outer rows so that it reads the file once.
Subqueries still read one block per row. With `memory_budget_mb=128` and 2,000,000 rows (wall time):

| Block read | Self-join | `NOT IN` | `NOT EXISTS` |
|---|--:|--:|--:|
| Always on the blocking pool | 18.3 s | 111 s | 85 s |
| `RWF_NOWAIT` first (kept) | 7.5 s | 13.9 s | 13.0 s |

Private memory grew by at most 10 MB during each of these, and during a sort and a grouping of the table.

## Smaller changes

| Change | Result |
|---|---|
| Pass the scanned row to `LockRow`, which skips its engine read if the row is unchanged | `UPDATE` of 300,000 rows: 1,160 to 1,350 ms of CPU before, 580 to 700 ms after |
| Short hash keys inside the table's slots | No gain that the noise allowed to show; cache misses still dominate |

## What remains

A full scan costs 0.2 to 0.3 µs per row against PostgreSQL's 0.09, and about 85% of that is RocksDB's
iterator and the cursors above it. Batching in the executor would not close the gap.

## Parser limits

libpg_query serializes its tree recursively, so the depth is bounded from the tokens first. The first bound
missed two cases. A keyword after a period (`t.or`) was read as a separator, and 450 nested subqueries passed
the bound but overflowed a 2 MiB fiber stack in protobuf-c. Long or deep statements are now parsed and
compiled on a thread. Compiling takes about 90 bytes of memory per byte of a `VALUES` list. Refusing a 16 MB
list of 16 million tokens took 2.7 s and 1 GB, because the library returns all tokens at once.
