# The CPU time of point statements

## Problem

The goal was 0.7 of release 0.3.0's CPU time per commit for `mix`, and 0.5 for `ledger_function`, together with a profile-guided build and a cheaper pipeline.
A hand-written `post_transfer` had given 0.77, so the plan was to compile point statements.

## Method

Each variant has four nodes on tmpfs, two pinned loops, 3,000 TLS connections, 300,000 accounts and the client of 0.3.0. The variants alternate every 60 or 120 ms
on six cores of a loaded 32-core machine. A ratio is the median (range) of four or five runs, without flushes and compactions. Every ledger check passed. CPU steal was not recorded.

Before these changes, the ratio to 0.3.0 was 1.00 (0.97 to 1.01) for `ledger_function` and 0.99 (0.92 to 1.04) for `mix`: the split of `StatementScope` and the stored facts have no measurable cost.

## Why statements are not compiled

| Share of the SQL threads' samples, % | `ledger_function` | `mix` |
|---|--:|--:|
| System calls | 17 | 43 |
| Execution of statements | 54 | 16 |
| Of that, row locks and engine reads | 26 | 8 |
| Commit | 7 | 5 |
| Prefetch of the connection | 5 | 5 |

No function of the executor, the evaluator or PL/pgSQL has 1%. A compiled statement that shares the locks and checks would still encode rows, evaluate expressions and add writes,
so the estimate of its gain is under a tenth for `ledger_function` and 3% for `mix`. It was not built. The largest items were cache misses.

## Changes

Each gain is below the noise of a run, so the table has the share of the affected functions in one profile before and one after, in %.

| Change | Functions | `ledger_function` | `mix` |
|---|---|--:|--:|
| Prefetch a shard, its slot and the entry's lines together | `RowTable::Acquire` | 8.0 to 6.4 | 3.0 to 2.4 |
| Erase published versions in batches, with prefetches | `RetireEntry` | 2.7 to 1.4 | 1.0 to 0.5 |
| Answer `KEY SHARE` of an own row from the write set; this also shortens `Acquire` | Foreign key lookups | 2.3 to 1.7 | |
| Pool transaction buffers by thread | Connection prefetch, `AddWrite`, `StageWrites` | 6.2 to 5.0 | 6.5 to 5.6 |
| Reserve a busy sequence's next range early | `AllocateValue` | 0.7 to 0.9 | |
| **All, as a ratio of the primary's CPU time** | | 0.94 (0.83 to 1.03) | 0.98 (0.95 to 1.03) |

At the end of a sequence's range, every caller waited for one commit and then for one lock in turn. The early reservation is meant to remove that from the latency tail.
Its CPU time did not fall, and its effect on the tail was not measured.

## What gained nothing

| Variant | `ledger_function` | `mix` |
|---|--:|--:|
| Huge pages for the heap and jemalloc's metadata | 1.01 (0.93 to 1.06) | 0.98 (0.93 to 1.01) |
| Only for the metadata | 1.00 (0.90 to 1.02) | 1.02 (1.01 to 1.06) |

**Wrong guess:** that more loops would show a contended mutex. With six, no mutex has 1%. Wide rows with triggers (`wide_rows`) also have a flat profile.

## Fewer allocations

Reusing the trigger queue's store, encoding records on the stack, sizing an inserted row's entry once and prefetching the settings gave, together, a further
0.98 (0.93 to 1.02) for `ledger_function` and 1.01 (0.95 to 1.01) for `typed_columns`. With all changes, `triggered_transfer` as simple queries has 0.99 of its earlier rate.

## Second profile

The method is the one above, with 500,000 accounts; the host's load was about 100, so ratios of runs are good to about 5%. Shares are of the primary's samples, and
instructions are those of the SQL thread under Callgrind, with 4 or 16 connections.

| Change | Measure | Before | After |
|---|---|--:|--:|
| Prefetch 38 lines of GnuTLS instead of 114, and only the reply's memory after a commit | Prefetch and GnuTLS in `ledger_function`, % | 6.6 | 4.7 |
| Convert a row's varints eight bytes at a time | Row codec, % | 1.5 | 1.1 |
| Both | CPU time relative to 0.3.0 | 0.96 (0.91 to 1.00) | 0.94 (0.85 to 0.96) |
| End a memtable lookup at a different key prefix | `MemTable::Get`, % | 4.7 | 3.7 |
| Search a memtable node without branches | `MemTable::Add`, %; every node runs it | 5.0 | 4.5 |
| Encode a trigger's `OLD` and `NEW` in one call, and skip fields without decoding them | Instructions of `triggered_transfer` | 196,000 | 172,000 |
| Scan the words of a simple query with a table | Instructions of a transfer in simple queries | 114,600 | 110,400 |
| Skip the prefetch of a connection that was active within eight activations | Instructions of a point read with 4 connections; 0.3.0 has 15,300 | 15,900 | 14,900 |
| [Confirm reads with log entries under a backlog](read-confirmation.md#the-cost-of-the-second-probe) | CPU time of `mix` | 1 | 0.95 (0.83 to 0.99) |

To find the lines of GnuTLS, a test program protected its heap and logged each fault of one round trip: 18 lines of the session, and the state of each direction, which had not been prefetched.

### At full size

An idle 32-core machine, four nodes, 2,000,000 accounts, 3,000 TLS connections, closed loops of 9 s with the client of 0.3.0, GCC without a profile. CPU steal was at most 1.7%,
and every ledger check passed. The build also has the larger memtable and other changes of the same period, and its runs contain few flushes.

| | 0.3.0 | With these changes | Ratio of medians |
|---|---|---|--:|
| `mix`, commits/s | 76,076; 70,723; 72,394 | 87,661; 82,524; 81,376 | 1.14 |
| Primary, µs per commit | 209; 217; 210 | 185; 198; 201 | 0.94 |
| Replica | 17; 18; 18 | 10; 11; 9 | 0.56 |
| `ledger_function`, commits/s | 91,252; 92,479; 93,045 | 119,791; 115,666; 112,337 | 1.25 |
| Primary, µs per commit | 175; 172; 171 | 136; 139; 144 | 0.81 |
| Replica | 23; 24; 24 | 14; 15; 16 | 0.63 |

### The limit

The targets, 0.77 and 0.62 before a profile-guided build, are missed. In that build's profile with 16 loops:

| % of the primary | `mix` | `ledger_function` |
|---|--:|--:|
| `send` and `recv` in the kernel | 38 | 13 |
| GnuTLS and the allocator | 8 | 4 |
| Engine lookups, mostly of absent keys | 4 | 16 |
| Row lock requests | 2.4 | 5 |
| Commit in the SQL threads | 4.5 | 6 |
| Threads of the commit pipeline, and flushes | 7 | 14 |

No mutex has 1%, and no function of the executor or of PL/pgSQL has 1%. **Wrong guess:** that 16 loops would show contention or wakeups which two do not.
A memtable lookup is two dependent cache misses, so fewer instructions did not shorten its descent. Of the 12.5 lock requests of `ledger_function`, the seven
for keys that it already holds take about 1% together. Two items remain that exceed 3%: the records of GnuTLS, a quarter of the user instructions of `mix`, and the lookups of absent keys.
