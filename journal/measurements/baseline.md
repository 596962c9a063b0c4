# The baseline

The baseline is commit `0e4d402`. It runs the main job end to end.
It is not an untuned system: it already has early lock release, deferred increments, the
row cache, the B+tree memtable and the unsynced engine prepare, so the gains of those are in their own entries and not below.

Commits/s in alternating runs of 5 s on 32 cores, 10,000,000 accounts, 3,000 connections; the method is in
[performance-0.1.0.md](performance-0.1.0.md#method).

| Workload | Baseline, three runs | `0707f30`, three runs | Ratio of medians |
|---|--:|--:|--:|
| `transfer` | 74,063, 92,856, 68,720 | 99,853, 110,968, 69,099 | 1.35 |
| `transfer_returning` | 27,678, 11,427, 32,693 | 11,761, 13,487, 23,254 | 0.49 |
| `transfer_pipelined` | 192,504, 205,229, 198,810 | 199,223, 197,232, 223,130 | 1.00 |
| `transfer_uniform` | 102,985, 97,463, 97,035 | 89,984, 125,929, 74,094 | 0.92 |
| `transfer_two_phase` | 47,329, 71,990, 70,559 | 74,320, 75,773, 74,726 | 1.06 |

The ranges overlap in every row except the last, so these runs prove little about throughput. The p99 of `transfer` fell from
102 to 139 ms to 55 to 92 ms. `transfer_returning` may have regressed: it is bound by wake-up latency around one lock, varies
threefold between runs of the same binary, and needs longer runs on a quiet host to decide.

Commit `029241d` alone on the machine then ran it at 37,166, 39,792 and 39,839/s, and `03405ab` had given 40,008 to 45,338/s, so
there is no regression of that size. Why the comparison's runs were slow is not known. The baseline itself was never run with
pgbench at 3,000 connections: its logins took longer than the runs (see transaction-state.md).

A mistake in the method: to fit about 80 runs into 30 minutes, each lasted 5 s. That is too short for a shared host, and it puts
all of a PostgreSQL run just after a checkpoint. The plan was stopped at its time limit before its last lines.

## The second comparison

Commit `c6a0c7f`, with runs of 8 s and at most 1.5% CPU steal; [performance-0.1.0.md](performance-0.1.0.md) has the ranges. Ratios of medians to the baseline:

| Workload | `tallydb bench` | pgbench |
|---|--:|--:|
| `transfer` | 1.08 | 1.32 |
| `transfer_returning` | 1.48 | 1.55 |
| `transfer_uniform` | 1.05 (the ranges overlap) | 1.39 |
| `transfer_pipelined` | 1.10 | 1.37 |
| `transfer_two_phase` | 1.07 | 1.18 |

The median p99 at 40,000/s fell from 17.5 to 7.2 ms. A password verifier with one SCRAM iteration let pgbench run on the baseline.

PostgreSQL became fair after four changes made together, so their shares are unknown: no `CHECKPOINT` between runs, a 20 s warm-up after
the one that follows the load, a fill factor of 90, and huge pages. With those and a quiet host, `transfer_uniform` rose from 9,599 to
25,409/s, and TallyDB's ratio fell from 9.4 to 4.8, below its target.
