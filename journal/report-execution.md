# Reports as fast as PostgreSQL's

## Problem

With [plans by cost](cost-based-plans.md), the 35 reports had good plans but took 1.45 times as long as serial PostgreSQL 18. Profiles of a
release build on an 8-core virtual machine showed four costs:

| Reports | Cost |
|---|---|
| Full scans | The one thread that read ahead had two thirds of the samples, most of them in RocksDB's iterator |
| Trial balance | 40% of the event loop's samples were in the hash lookup, whose slots had 48 bytes |
| Joins by a secondary index | A new iterator for each outer row: 15 µs for each account of `latest_entries` |
| Thirteen reports near or below 1 ms | Probes in every execution, and a restart in every fifth |

## Steps

The machine's speed varied by a factor of two between runs, for both servers, so only ratios within one run mean much. Each row is one run
and adds to the previous one. Changes within a row were not measured separately; the examples show where each applies.

| Change | Mean ratio | Examples |
|---|--:|---|
| Before | 1.60 | |
| Parallel segments; pointer slots; reused iterators; estimates cached for a second; a full join stores its smaller side | 1.27 | Filtered sum 2.41 to 1.58, `balance_check` 1.18 to 0.64, `latest_entries` 4.30 to 2.08, `keyset_page` 1.40 to 0.76 |
| Parallel lookups of scattered rows | 1.30 | `payout_join` after a restart, 4.57 to 2.59. No gain in the mean |
| Learned plans | 1.15 | `tuple_in` 2.11 to 0.80 |
| Smaller first segments; no trial cursor for distant keys; backward ranges read forward; one hash table for `NOT IN` | 1.08 | `latest_entries` 2.95 to 1.14 |

The final comparison also has an inlined row decoder. It loaded both builds afresh and alternated them:

| | Mean ratio | Largest ratio | Trial balance | CPU time, s |
|---|---|---|---|---|
| Before | 1.48, 1.44, 1.43 | 3.37, 3.46, 3.36 | 1.07, 1.28, 0.96 | 53, 52, 48 |
| After | 1.00, 0.97, 1.05 | 1.98, 1.84, 2.42 | 0.92, 0.94, 0.93 | 51, 48, 48 |

PostgreSQL used 22 to 25 s. Long reports therefore gain from more threads, not from less work. At 10,000 commits/s beside two scanning
sessions, p99 was 5.5, 4.5 and 5.5 ms, against 4.6, 5.3 and 4.7 ms before.

## Splitting a scan

RocksDB offers no split keys below the size of a file.

| Option | Result |
|---|---|
| Read table files without its iterator | Would remove the work, but repeats its rules of visibility. Not built |
| Bisect with size estimates | Some twenty estimates for each boundary. Used only for the three quartiles of a sample |
| **Extrapolate from the last segment's keys** | Needs no read. A segment that overflows cancels the later ones, and an empty one widens the next 256 times |

Short-lived cursors would lose the disk readahead, so segments read only caches, and the first miss returns the scan to one cursor.
Scans of data that is not in memory were not measured.

## Not planning again

Caching a plan by its parameter values would have suited only the benchmark. A learned plan is instead valid for any values, and is
watched like the rules' plan. My first version allowed it 24,000 rows in every execution, so a plan learned for rare values could stay
forever. A test caught that. The allowance is now shared by its executions, which bounds both the planning and the waste.

## Writes

A write could run one bad plan, because its first lock prevented a restart. If its rules have guessed, it now stores its matching rows
before it locks one. So does a write whose plan by cost has a condition that can fail, which lets it return to the cached plan. A locking
`SELECT`, a cursor and an `INSERT ... SELECT` can still run one bad plan.

## Left

Each seek visits every file of level 0. Compacting them when the node is idle would improve this benchmark but not a node under load,
so it was not built. Each window function stores its partition separately.
