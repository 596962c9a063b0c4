# Plans by cost, without stored statistics

## Problem

The planner had only rules, so the order of `CREATE INDEX` chose between two indexes. On the ledger of `time_reports.py`
(1,000,000 transfers, 2,000,000 entries), `merchant_id = 77 AND status = 'posted'` took 1,151 ms against PostgreSQL's 3.6 ms.
Of 35 reports, three ran into a 10 s timeout and three were unsupported. The rules exist for a reason, though: a plan that is
right for an empty ledger table is a disaster a minute later, and the main job cannot pay for planning.

Unless noted, figures are from a shared 32-core machine at a load average of 45 to 60.

## Where estimates come from

Only the second design was built, so this comparison is reasoning and not measurement.

| | Stored histograms and common values | Probes and the engine's size estimates (kept) |
|---|---|---|
| Format | New rows, gated until an upgrade is finalized | None |
| Maintenance | A sampler on the primary, change counters, plan invalidation | None |
| After a failover, a bulk load or a new partition | Present, but possibly stale | Current |
| The newest hour of `created_at` | Beyond the histogram | Measured |
| One small merchant; two columns of one index | The mean; assumed independent | Measured, and exact below 64 rows |
| A column without an index | Good | Weak: the first and last 64 rows |
| Rows per join key | A sample's estimate | The keys at both ends of the index |
| Cost of planning | Memory reads | A seek and at most 64 rows for each range |

The engine's estimate is file bytes divided by the entry size that the probe saw, plus a rank in the memtable's B+tree:

| Range | Estimate | Actual |
|---|--:|--:|
| `accounts` | 104,527 | 100,000 |
| `transfers` | 1,175,375 | 1,000,000 |
| `entries` | 2,291,119 | 2,000,000 |
| `status = 'pending'` | 1,084 | 1,000 |
| One account's week | 8,618 | 8,750 |
| Transfers per merchant | 186 | 175 |
| Entries per account | 35 | 20 |

Compression makes the estimate too low by its ratio. That was not measured on a large engine.

## When to pay for them

| Option | Why not |
|---|---|
| Plan every execution | A page of 20 postings would take several times as long |
| Plan once for each statement | The first parameter values would decide, and the plan would age |
| Plan again after a slow execution | That one execution can read 2 TB |
| Start with the rules, and plan after 2,400 rows (kept) | A restart wastes those rows: a badly ruled short report takes about 2 ms in all |

A restart is invisible only before the first row, lock or side effect. A `SELECT` therefore withholds its first rows; that and the
bookkeeping are 0.5% of the samples of a 20-row page. A write cannot withhold its locks: `DELETE ... WHERE status = 'posted' AND
created_at < $1` locks its first row at once and then reads the whole status index. Such a statement is planned before its first
execution, and after a long one for as many executions as that one could have paid for. It can still run one bad plan, if its
values change after a series of short executions and its first match comes early.

Another plan can evaluate a cast or a division on rows that the cached plan skips. Within one table, conditions that cannot fail
go first. Otherwise a data exception returns the statement to the cached plan, as long as it can still restart.

Wrong guesses:

- The cost of a sort was charged for the rows of the first table. The trial balance therefore started from 100,000 accounts, could not
  hash 2,000,000 entries, and took over 8 s. With the rows of the whole join and a cost for spilling it took 1.8 s.
- When both plans had one shape, the cached one continued without the estimates. It then spent 60 ms of an 80 ms report on
  hash tables that it never finished. It now receives them.
- A `LIMIT` assumed that matches are spread evenly, which is PostgreSQL's well-known bad plan for `WHERE created_at > $1 ORDER BY id`.
  A probe shows whether the rows of a range are adjacent in the table; if so, the scan is charged for half of the rejected rows.

## Scans

A profile of a filtered sum was flat: RocksDB's iterator had the largest share, and no function had more than 7%. Vectorized
operators would not touch that share, so they were not built.

| Change | Effect |
|---|---|
| One cursor for lookups of ascending keys, with the new plans | A week of transfers by `created_at`: 117 to 56 ms. `NOT EXISTS` over all transfers: 9,454 to 792 ms |
| At most 10 steps instead of 20 before a point lookup is preferred | Every 16th row: 58 to 41 ms. My guess that a lookup is worth 20 steps holds only for scattered keys |
| 64 KiB batches read ahead on the blocking pool | The event loop's CPU time for a filtered sum fell from 397 to 205 ms, together with an inline path for sums of numerics. Wall time fell only to 367 ms on the loaded machine |

Each figure is one run or a median of three, not alternated between the builds.

Growing and freeing a hash table of about a million keys held the event loop for up to 20 ms of CPU time. Both now run on the
blocking pool.

## Tombstones

The cache of empty ranges ended a range at each put. With ten priorities, a put at the tail of the first discarded what was known
about the other nine, and the rate fell to a sixth. A range now lists the keys that were put into it, and a scan reads those with
point lookups: a seek to a deleted one would walk the tombstones behind it. A range still ends at a row that stays, because a
small table that is refilled once would otherwise be read by point lookups forever.
