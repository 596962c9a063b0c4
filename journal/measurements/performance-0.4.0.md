# Performance of release 0.4.0

The installed package of `15f18189`, built with `make release` in 451 s, on one 32-core AMD EPYC virtual machine (family 25). Release 0.3.0 (`37e24a99`) and `0e4d402` were built with `make`.
So a ratio includes the compiler's gain. Later fixes are not in these runs. [docs/performance.md](../../docs/performance.md) has the commands, and the runs of the main number and of point reads.
No run was repeated, and every ledger check passed.

## Targets

| Target | Measured | Verdict |
|---|---|---|
| 40,000/s for 30 minutes, each minute's p99 within 20 ms | [12 of 13 minutes](sustained-peak.md); the other had 68.6 ms | Missed, and 30 minutes were not run |
| A p99 within 50 ms beside six spinning processes | 19.8 ms, in one run of 60 s | Met |
| CPU time of `mix`: 0.7 of 0.3.0's | 0.74 | Missed |
| Of `ledger_function`: 0.5 | 0.64 | Missed |
| Of `mix` through the proxy: 0.35 | 0.35 of 0.3.0's direct connections; 0.64 of its proxied ones | Met only on the first basis, which the prototype used |
| A main number of 1.2 times 0.3.0's closed loop, so 81,400/s | 60,000/s | Missed |
| Three times TigerBeetle's rate | Not run | Unknown |
| No application pattern over 5% slower | [0.97 to 1.14](#application-patterns), without profile guidance | Met at 64 connections |

## Limits of the misses

- **CPU time.** Without profile guidance, on another host, the ratios were 0.94 and 0.81. [The profile](../decisions/point-statements.md#the-limit) is flat apart from the kernel's `send` and `recv`, 38% of `mix`,
  and the lookups of absent keys, 16% of `ledger_function`. Prototypes of own TLS records (0.93 for `mix`) and of a filter for absent keys (0.84) were not built into the product. With both, the first target would
  be about met, and the second not. The release executable was not profiled: the available machine had 50% steal, and made 573 commits/s.
- **Main number.** The closed loop makes 97,000 commits/s, so 81,400/s is 84% of the capacity. At 70,000/s the median is still 8 to 12 ms, but the p99 is 65 ms or more.
  [latency-tail.md](../decisions/latency-tail.md) and [slow-seconds.md](../decisions/slow-seconds.md) have what was tried. The run with 827 ms at 60,000/s had 0.1% steal and a median of 6.3 ms: a stall, which was not traced.
- **`exclusive`.** The rate is that of the busiest row's lock, and did not rise. `mix` has 0.97 of 0.3.0's median, one run with 0.63, and a higher p99 in every run. That is not explained.
- **Point reads** have 0.94, 0.99 and 0.96 of 0.3.0's rate at 1, 16 and 256 connections, with overlapping ranges. A build from `make` had 0.84 and 0.79 at the last two, on another host. The read path did not change in between.

## Closed loops

Three alternating runs of `run.py commit_cost`. CPU times are µs per commit.

| Case | Server | Commits/s | p99 ms | Primary | Replica | Steal % |
|---|---|---|---|---|---|---|
| `mix`, escrow | 0.4.0 | 97319, 89059, 100688 | 52, 58, 52 | 165, 176, 158 | 8, 13, 8 | 0.6, 1.0, 0.0 |
| `mix`, escrow | 0.3.0 | 66196, 67845, 76513 | 93, 79, 70 | 224, 225, 213 | 18, 25, 12 | 2.1, 0.1, 0.0 |
| `mix`, exclusive | 0.4.0 | 47749, 72917, 73665 | 721, 512, 522 | 212, 186, 193 | 19, 12, 14 | 0.7, 0.1, 0.0 |
| `mix`, exclusive | 0.3.0 | 75304, 78988, 73436 | 334, 238, 457 | 211, 202, 224 | 12, 11, 13 | 1.0, 0.1, 0.0 |
| `mix`, escrow through the proxy | 0.4.0 | 56721, 52899, 54837 | 91, 81, 75 | 72, 80, 78 | 9, 9, 11 | 0.0, 0.0, 0.0 |
| `mix`, escrow through the proxy | 0.3.0 | 45885, 47310, 51707 | 91, 113, 98 | 122, 148, 118 | 14, 25, 31 | 1.9, 0.3, 0.0 |
| `ledger_function`, exclusive | 0.4.0 | 169459, 142579, 143756 | 29, 38, 54 | 88, 108, 98 | 11, 16, 11 | 0.1, 0.1, 0.1 |
| `ledger_function`, exclusive | 0.3.0 | 119668, 106365, 102445 | 176, 166, 183 | 131, 152, 159 | 20, 22, 24 | 0.0, 0.0, 0.0 |
| `ledger_function`, exclusive | PostgreSQL | 5920, 5052, 4925 | 86, 101, 109 | - | - | 0.0, 0.0, 0.0 |
| `ledger_function`, escrow | 0.4.0 | 172711, 158295, 147678 | 29, 43, 36 | 91, 97, 106 | 11, 10, 15 | 0.0, 0.1, 0.1 |
| `transfer`, no locking mode | 0e4d402 | 87466, 92869, 84887 | 83, 74, 82 | 184, 173, 184 | 7, 7, 16 | 0.0, 0.0, 0.0 |
| `transfer`, escrow | 0.4.0 | 118240, 123695, 128415 | 60, 41, 47 | 141, 134, 129 | 6, 6, 5 | 0.0, 0.0, 0.0 |
| `transfer`, escrow | 0.3.0 | 85879, 96262, 81430 | 100, 63, 95 | 158, 169, 180 | 13, 15, 17 | 0.0, 0.0, 0.1 |
| `transfer`, exclusive | 0.4.0 | 73856, 82450, 73917 | 463, 391, 477 | 156, 154, 153 | 8, 7, 8 | 0.0, 0.0, 0.0 |
| `transfer`, exclusive | 0.3.0 | 73911, 78445, 71676 | 453, 403, 459 | 177, 174, 176 | 9, 9, 9 | 0.0, 0.0, 0.0 |
| `transfer`, exclusive | PostgreSQL | 6144, 6055, 6097 | 209, 207, 211 | - | - | 0.0, 0.0, 0.0 |

The proxy, that of release 0.3.0, took a further 71 to 83 µs per commit, which filled its four threads. PostgreSQL's connection counts are the best of earlier series.

## Application patterns

The comparison of the release executable with 0.3.0 was lost. `run.py applications` prints its table at the end, and failed before that: the suite `wide_rows` creates a table `wallets`, which an earlier suite had created.
Run that suite by itself.

So this series has `4d50167c` from `make`, on another machine: scripts/s from 64 connections on 200,000 accounts, as the median (range) of three alternating runs of 1 s.
The median steal was 0.1%, and the highest 5.3%. Each suite's checks passed.

| Pattern | 0.4.0 | 0.3.0 | Ratio |
|---|--:|--:|--:|
| `card_authorization` | 7623 (7490 to 7691) | 7830 (7815 to 7974) | 0.97 |
| `optimistic_versions` | 16349 (16243 to 16767) | 16669 (15291 to 16728) | 0.98 |
| `duplicate_requests` | 16531 (15980 to 16885) | 16649 (15476 to 16900) | 0.99 |
| `history_pages` | 24573 (21753 to 26732) | 25442 (25200 to 26923) | 0.97 |
| `double_entry` | 16797 (15718 to 16976) | 15800 (15380 to 15920) | 1.06 |
| `foreign_keys` | 19227 (18466 to 19243) | 17709 (16868 to 17798) | 1.09 |
| `balances_first` | 17227 (16683 to 18149) | 15052 (14867 to 16834) | 1.14 |
| `single_statement` | 19039 (19018 to 19974) | 18425 (18400 to 18956) | 1.03 |
| `ordered_locks` | 15696 (15230 to 15961) | 16056 (15886 to 16471) | 0.98 |
| `account_numbers` | 18038 (17830 to 18843) | 17544 (16906 to 18148) | 1.03 |
| `batch_insert` | 11889 (11865 to 11980) | 10724 (10321 to 11581) | 1.11 |
| `recent_postings` | 104360 (68908 to 113683) | 104567 (69376 to 113701) | 1.00 |
| `hold_and_release` | 10203 (9989 to 10302) | 10055 (9880 to 10205) | 1.01 |
| `outbox_queue` | 11937 (11870 to 12310) | 11687 (11570 to 12022) | 1.02 |
| `repeatable_read` | 15848 (15337 to 15894) | 15662 (15106 to 16144) | 1.01 |
| `serializable` | 15625 (15506 to 15718) | 15493 (15247 to 15797) | 1.01 |
| `ledger_interactive` | 3524 (3153 to 3573) | 3335 (3252 to 3451) | 1.06 |
