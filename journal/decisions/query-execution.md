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

## Reads that were slower than PostgreSQL's

`time_statements.py` showed secondary index ranges at 0.75 to 0.92 times PostgreSQL's speed, most scans at
0.25 to 0.7 and `NOT EXISTS` at 0.14. The figures in this section are wall times with 1,000,000 entries, from
three alternating one-second runs at a load average of 20 to 40: the median and the range, or every run.

### Scans (two changes kept)

1. The engine cursor copies up to 64 rows under one acquisition of the reader lock, after its first 32 rows.
   A forward scan also sets no `iterate_lower_bound`; that was not timed by itself.
2. An adaptive lookup that is opened for every row of a table counts those rows with a second cursor, only as
   far as needed, and lets the build cost as much as their lookups are expected to. The projection is limited
   to 8 times the lookups so far, so skew (costly lookups first) can cost 9 times the lookups instead of
   twice. That case was not timed.

| Statement | Changes that apply | Before, ms | After, ms |
|---|---|--:|--:|
| Count | 1 | 339 (226 to 361) | 269 (187 to 306) |
| Filter and sum | 1 | 447 (412 to 475) | 372 (369 to 372) |
| Top 10 | 1 | 342 (316 to 432) | 295 (260 to 354) |
| `GROUP BY` | 1 | 851 (850 to 864) | 510 (463 to 728) |
| Join | 1, 2 | 1,470 (1,329 to 1,513) | 1,229 (1,171 to 1,319) |
| `NOT EXISTS`, 100,000 outer rows | 1, 2 | 497 (464 to 786) | 339 (292 to 381) |
| `NOT EXISTS`, 5,000 outer rows | 1, 2 | 678 (529 to 721) | 387 (364 to 408) |
| `NOT EXISTS`, 200 outer rows | 1, 2 | 33 (33 to 38) | 30 (25 to 31) |
| Count after a restart, table files evicted from the page cache (one statement a run) | 1 | 528 (515 to 538) | 455 (391 to 523) |
| Key range, 100 rows | 1 | 0.163 (0.120 to 0.170) | 0.167 (0.155 to 0.177) |
| Index range, 10 rows | Neither | 0.152 (0.101 to 0.163) | 0.139 (0.106 to 0.158) |

The profile is steadier than the clock: RocksDB's share of a count rose from 62% to 71%, so the first change
saves about 13%, and most of the `GROUP BY` difference is probably noise. The second change was not timed
without the first; `NOT EXISTS` now costs about one scan of the inner table. The first version of the batch
copied with `std::ranges::copy`, which did not become `memmove` with GCC 12, and reached only 68%.

### Rows fetched through a secondary index (nothing kept)

Index-only scans already existed. A fetch is one RocksDB `Get` of 5 to 6 µs, and about 90% of a statement
that fetches 1,000 scattered rows is inside RocksDB: mostly the searches of the index block, the block cache's
table and the data block.

| Attempt | 1,000 rows, µs | 10 rows, µs |
|---|--:|--:|
| `Get` (unchanged) | 5,895, 5,098, 6,129 | 166, 192, 130 |
| One reused iterator with `Seek` | 5,477, 5,394, 5,417 | 167, 157, 140 |
| RocksDB's performance counters disabled | 5,955, 7,084, 5,773 | 174, 143, 139 |
| Huge pages for the heap (`MALLOC_CONF=thp:always`) | 6,188, 6,104, 5,801 | 152, 160, 151 |
| PostgreSQL 15 | 2,878, 2,483, 2,761 | 182, 172, 153 |

None is outside the noise. The 10-row figure of PostgreSQL was 70 µs in another measurement, against 179 µs
for TallyDB, so the ratio of 1.49 in the first comparison of statements is no gain: that path did not change. `MultiGet` is excluded
by hazard H38. Reads fill the row cache since [ledger-patterns.md](ledger-patterns.md), which helps from the second read of a row on.

## What remains

A full scan costs 0.16 to 0.3 µs per row against PostgreSQL's 0.09. About 70% of a count is RocksDB's
iterator, which alone takes longer than PostgreSQL's statement. Debian's `librocksdb.a` is compiled with
assertions, and `status()` calls that the cursor does not make are 7 to 8% of the profile. A build without
assertions was not measured.

## Parser limits

libpg_query serializes its tree recursively, so the depth is bounded from the tokens first. The first bound
missed two cases. A keyword after a period (`t.or`) was read as a separator, and 450 nested subqueries passed
the bound but overflowed a 2 MiB fiber stack in protobuf-c. Long or deep statements are now parsed and
compiled on a thread. Compiling takes about 90 bytes of memory per byte of a `VALUES` list. Refusing a 16 MB
list of 16 million tokens took 2.7 s and 1 GB, because the library returns all tokens at once.
