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
