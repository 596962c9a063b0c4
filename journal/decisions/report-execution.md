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

## Each report

Reports on 1,000,000 transfers and 2,000,000 entries in memory, as the median of five alternating executions after an untimed one. The ratio
is TallyDB's time divided by PostgreSQL's. The virtual machine had 8 AMD EPYC cores. TallyDB ran as one node with `memory_budget_mb=2048`.
PostgreSQL 18 ran with `shared_buffers=1GB`, `work_mem=64MB` and `random_page_cost=1.1`, without JIT or parallel workers.
TallyDB reads on several threads, and used 2.1 to 2.2 times as much CPU time.

```sh
tools/benchmark/run.py time_reports --tallydb "$TALLYDB" --postgresql "$POSTGRESQL"
```

| Report | TallyDB, ms | PostgreSQL, ms | Ratio |
|---|--:|--:|--:|
| `trial_balance` | 1,073.38 | 1,165.33 | 0.92 |
| `balance_check` | 632.13 | 896.43 | 0.71 |
| `daily_settlement` | 30.08 | 57.01 | 0.53 |
| `status_newest` | 0.21 | 0.20 | 1.04 |
| `status_and_merchant` | 0.22 | 0.31 | 0.71 |
| `customer_statement` | 0.23 | 0.48 | 0.48 |
| `running_balance` | 15.71 | 12.15 | 1.29 |
| `keyset_page` | 0.38 | 0.65 | 0.58 |
| `exists_account` | 0.29 | 0.67 | 0.43 |
| `min_and_max` | 0.29 | 0.47 | 0.63 |
| `optional_filter` | 0.26 | 0.30 | 0.86 |
| `bank_full_join` | 7.69 | 4.30 | 1.79 |
| `tuple_in` | 0.31 | 0.32 | 0.98 |
| `group_limit` | 0.49 | 0.47 | 1.04 |
| `payout_join` | 27.97 | 23.28 | 1.20 |
| `hourly_posted_totals` | 39.73 | 22.81 | 1.74 |
| `match_reference_or_id` | 5.02 | 5.31 | 0.95 |
| `pending_newest` | 3.72 | 2.65 | 1.40 |
| `pending_of_large_merchant` | 3.12 | 2.35 | 1.33 |
| `large_merchant_day` | 5.11 | 2.59 | 1.98 |
| `large_merchant_newest` | 0.50 | 0.43 | 1.17 |
| `small_merchant_newest` | 0.75 | 0.61 | 1.23 |
| `posted_total` | 164.61 | 155.76 | 1.06 |
| `quarter_total` | 164.28 | 141.36 | 1.16 |
| `daily_volume` | 27.43 | 25.79 | 1.06 |
| `top_merchants` | 147.37 | 183.06 | 0.81 |
| `unbalanced_transfers` | 645.11 | 841.80 | 0.77 |
| `transfers_without_entries` | 371.85 | 265.39 | 1.40 |
| `pending_exposure` | 12.24 | 13.72 | 0.89 |
| `posted_of_customer` | 0.30 | 0.55 | 0.53 |
| `counterparties` | 2.37 | 1.86 | 1.27 |
| `latest_entries` | 4.71 | 3.33 | 1.41 |
| `entry_gaps` | 24.54 | 14.11 | 1.74 |
| `hourly_velocity` | 77.98 | 83.49 | 0.93 |
| `unmatched_references` | 12.29 | 8.16 | 1.51 |
| Geometric mean | | | 1.00 |

Two further runs gave means of 0.97 and 1.05, and no ratio above 2.42. A first execution is slower, because it changes its plan and
misses the row cache: `payout_join` takes 50 to 90 ms for new merchants.

| The same node, `tallydb bench --accounts 100000 --connections 256 --rate 10000` | p99, ms |
|---|--:|
| Alone, three runs of 4 s | 2.0, 1.9, 2.1 |
| Beside two sessions that repeat `posted_total` and `trial_balance` | 5.5, 4.5, 5.5 |
| For 60 s, with all reports, whose mean ratio was then 1.13 | 3.2 |

The next figures are three runs each on an idle machine with 32 such cores.

| `DELETE ... WHERE id <= n` on one node and connection | No secondary index, 1,000 rows/s | Two secondary indexes, 1,000 rows/s |
|---|--:|--:|
| 1,000 rows each | 171, 165, 141 | 115, 100, 90 |
| 10,000 rows each | 317, 266, 326 | 199, 224, 200 |
| 200,000 rows each | 479, 414, 432 | 166, 220, 74 |
