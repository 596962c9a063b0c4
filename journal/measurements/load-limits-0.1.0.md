# TLS, backups and overload in release 0.1.0

Four nodes, the client and the backup shared one 8-core AMD EPYC virtual machine and its disk, so the costs are upper bounds.
The load was `transfer` on 10,000,000 accounts from 3,000 connections, in runs of 6 s with the ledger check. The three modes alternated.
The build was 0.1.0; TLS now [costs less](../../docs/performance.md#cost-of-features).

```sh
tallydb cluster start --dir DIR --set memory_budget_mb=4000 --set tls_mode=optional --set log_retention_seconds=60
tallydb bench --accounts 10000000 --connections 3000 --duration 6 --rate RATE --sslmode disable   # or require
tallydb backup --dir DIR --node 3 --repository REPOSITORY --full                                  # back to back
```

| | Plaintext | Client TLS | Plaintext, during backups of a replica |
|---|---|---|---|
| p99 at 4,000/s (ms) | 9, 4, 4, 13, 10, 5 | 10, 5, 6, 15, 7, 8 | 24, 27, 36, 23, 17, 19 |
| p99 at 8,000/s | 22, 6, 5, 14, 8, 9 | 28, 25, 14, 25, 10, 16 | 25, 43, 35, 108, 28, 23 |
| p99 at 12,000/s | 100, 18, 20, 12, 13, 7 | 532, 22, 60, 119, 132, 132 | 45, 34, 89, 92, 215, 67 |
| p99 at 16,000/s | 34, 169, 132 | 2,523, 1,319, 889 | 684, 139, 47 |
| **Highest of these rates with a median p99 of at most 20 ms** | **12,000/s** | **4,000/s**; 20.5 ms at 8,000/s | **None**; 23.5 ms at 4,000/s |
| Closed loop, commits/s | 21,568, 21,725, 26,928 | 13,153, 16,587, 17,181 | 20,191, 17,363, 19,387 |

With the repository in memory the backups cost no less (median p99 of 20, 54 and 165 ms at the first three rates), so writes to the shared disk are
not the cause. Here the backup and its replica compete with the primary for cores; in production, run them on another machine. The
[proxy](../../docs/proxy.md) replaces each session's TLS records with shared ones.

## Overload

| Load | Commits/s | Result |
|---|---|---|
| 10,000 connections, closed loop | 20,932, 14,995, 18,845 | 69 to 97% of the rate with 3,000; p99 2.9 to 4.1 s |
| 100,000/s offered to 3,000 connections | 20,947, 16,501, 21,252 | The excess waits at the client |

After these runs the primary had 3,067 MB of private memory and each replica at most 2,193 MB, of a budget of 4,000 MB.

## Duration of a backup

On a 4-core virtual machine, a backup of 1.4 GB took 7.0 to 7.5 s with its verification, and its restore 4.7 to 6.0 s (three runs).
