# Thirteen minutes at 40,000 transfers/s

The target is 30 minutes in which each minute has a p99 within 20 ms and a p99.9 within 100 ms. **It is not met: one minute of 13 missed both limits, and no run of 30 minutes was made.**
The only machine that was available for that long had 45 to 61% CPU steal, and about 50 of the 70 GB that such a run needs.

One run of `tools/benchmark/run.py sustained_peak --duration 780` on the package of 15f18189, built with profile guidance, and its own client. Four nodes and the client share 32 AMD EPYC cores and one disk:
`mix`, TLS, 3,000 connections, 10,000,000 accounts, the log archive, a log retention of 130 s, and a backup from 260 to 269 s. The ledger check passed, and every node purged its log.
The sampler of [slow-seconds.md](../decisions/slow-seconds.md) ran every 250 ms. The last three columns are the primary's.

| Minute | Commits/s | p50 ms | p99 ms | p99.9 ms | Steal % (worst second) | % of the time with compactions | MiB/s written | Mean log sync, ms | Mean commit group in the worst sample, ms | Table files, MiB |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 39,234 | 4.6 | 12.6 | 28.7 | 0.3 (4) | 23 | 200 | 0.8 | 9 | 977 |
| 2 | 39,163 | 4.6 | 11.5 | 16.6 | 0.1 (1) | 0 | 132 | 0.7 | 7 | 1,473 |
| 3 | 39,189 | 4.9 | 15.5 | 29.6 | 1.2 (14) | 0 | 107 | 0.8 | 12 | 1,846 |
| 4 | 39,174 | 5.4 | 16.6 | 26.2 | 1.4 (8) | 40 | 183 | 0.9 | 9 | 1,939 |
| 5 | 39,199 | 4.7 | 14.4 | 25.5 | 0.2 (3) | 0 | 136 | 0.8 | 16 | 2,363 |
| 6 | 39,274 | 4.6 | 11.2 | 15.7 | 0.1 (0) | 55 | 234 | 0.7 | 7 | 2,351 |
| 7 | 39,202 | 4.3 | 10.3 | 13.6 | 0.0 (0) | 0 | 98 | 0.7 | 6 | 2,847 |
| 8 | 39,189 | 4.4 | 10.6 | 14.4 | 0.0 (0) | 23 | 181 | 0.7 | 6 | 2,925 |
| 9 | 39,235 | 4.4 | 68.6 | 108.5 | 0.0 (0) | 46 | 195 | 0.8 | 60 | 3,297 |
| 10 | 39,223 | 4.0 | 9.6 | 12.8 | 0.0 (0) | 0 | 115 | 0.6 | 6 | 3,681 |
| 11 | 39,177 | 4.1 | 10.2 | 14.2 | 0.0 (0) | 25 | 144 | 0.6 | 6 | 4,052 |
| 12 | 39,266 | 4.0 | 9.9 | 13.8 | 0.0 (0) | 0 | 130 | 0.6 | 6 | 4,547 |
| 13 | 39,194 | 4.2 | 10.8 | 15.7 | 0.0 (0) | 42 | 180 | 0.7 | 7 | 4,678 |

The whole run had 39,209 commits/s, a p50 of 4.4 ms, a p99 of 13.3 ms and a p99.9 of 64.0 ms, with 0.3% steal.

## The miss

Minute 9 had no steal, backup or unusual wait for cores. Commit groups took up to 60 ms instead of 6, so the delay was in the commit pipeline. Compactions ran in that minute, but also in six others, which passed.
Its mean log sync was 0.8 ms, against 0.6 to 0.7 in the adjacent minutes, which is a few more seconds of syncs in total. That fits a slow period of the disk, as an earlier traced run had, but does not prove one:
only these figures for each minute were kept.

## Other runs of that build

Each lasted 60 s and was not traced. Release 0.3.0 makes 67,845 commits/s in a closed loop on that host.

| Offered/s | p99 ms of each run |
|--:|---|
| 40,000, beside six spinning processes; the client of 0.3.0 | 19.8; the target is 50 |
| 50,000 | 17.2 |
| 60,000 | 19.1, 13.6 and 827 |
| 70,000 | 266 and 64.5 |

The run with 827 ms had 0.1% steal. So long stalls still occur, and their cause is unknown.
