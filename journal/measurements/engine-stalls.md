# Long runs after the work on the engine's stalls

The changes are in [engine-stalls.md](../decisions/engine-stalls.md). All builds are without profile guidance, and both servers of a comparison had the same client.
The *quiet* machines have 32 AMD EPYC cores. The *shared* one is 22 cores of a Xeon, whose other ten cores and whose disk also served builds and tests. Each has one disk, and the shared one mounts it with `discard`.

| Case | Target | Result |
|---|---|---|
| `ledger_uuid` at 40,000/s, 29 GB in 2 GiB | p99 within 20 ms for 10 minutes | **Met** in one run: 15.3 ms |
| `mix` at 40,000/s for 30 minutes | Each minute's p99 within 20 ms, and its p99.9 within 100 | **Missed:** 23 of 30 minutes on the shared machine, and 5 of 9 on a quiet one |

## The large ledger

Quiet machines. [capacity.md](../../docs/capacity.md#29-gb-in-2-gib) has each run. The balances and the number of commits were checked; the history was not scanned. Steal was at most 0.1%.

Three alternating runs of 120 s, each from the same files, had a p99 of 64.8, 23.3 and 23.0 ms with release 0.4.0, and of 11.5, 11.4 and 11.6 ms with 3292aa9c. The new build compacted a third less in that time, so only the long run shows that it keeps up.

In 600 s, eb2214e1 compacted 3,449 bytes per commit. Samples of the backlog at each minute were 4 to 16 GB, without a trend. The median second of each half minute had a p99 of 9 to 12 ms, and 14 seconds exceeded 20 ms.

| Seconds | Worst p99, ms | Cause |
|---|--:|---|
| 130 to 133 | 590 | The disk took 3 to 4 ms for a request instead of 0.3, at less than its usual load |
| 139 | 242 | The kernel wrote back 780 MB of other processes' dirty pages, probably those of the build |

## Thirty minutes of `mix`

One run of 7f5b9193 on the shared machine, with the load of `sustained_peak`: four nodes, TLS, 3,000 connections, 10,000,000 accounts, the archive, and a backup of 3.9 GB in minute 11. **For lack of disk space, the repository and one
replica's engine were on tmpfs**, and the log was retained for 60 s. All four logs were on the disk. Each node purged 287 segments or more, and the ledger was equal on all four.
The run had 39,196 commits/s, a p50 of 3.9 ms, a p99 of 16.2 ms and a p99.9 of 264 ms, with 0.0% steal. Release 0.4.0 was not run for that long.

| Minutes | p99 ms | p99.9 ms |
|---|---|---|
| 1 to 10 | 9.4; 8.0; **26.1**; 9.6; 7.5; 15.6; **380.9**; 9.2; 9.7; 9.8 | 21; 14; 47; 14; 12; 33; **594**; 13; 14; 14 |
| 11 to 20 | 9.7; 8.5; 9.0; 9.3; 9.1; 9.7; **194.6**; 10.9; 13.4; 18.3 | 16; 12; 15; 39; 15; 15; **358**; 43; 29; 48 |
| 21 to 30 | 17.9; 11.7; **24.3**; **22.4**; 11.3; 18.3; 19.7; **32.1**; 12.3; **186.4** | 36; 20; 56; 42; 18; 29; 34; **185**; 54; **434** |

### The misses

| Minute | Cause |
|---|---|
| 3, 28 | Discards that no thread of a node was seen to issue: 4 GB in three seconds, and 124 MB in 223 ms. Minute 28 also had the most compactions |
| 7, 17 | The disk stopped for about 0.4 s while the nodes freed table files in steps. Some seconds later, other processes' dirty pages were written back: 1.4 and 0.75 GB |
| 23, 24 | One second with commit groups above 64 ms. Flushes and compactions used 2 cores, and the event loops waited for 1.2 to 1.8 cores although 6 were idle |
| 30 | 1.7 GB of other processes' dirty pages were written back |

**Discards stop this disk, however small they are.** A probe made synced writes of 32 KiB beside a paced writer of new files, for 240 s. Phases of 10 s alternated:

| The writer's old files | Writes | p99 ms | Writes above 20 ms |
|---|--:|--:|---|
| Are kept | 50,935 | 0.53 | None |
| Are truncated by 2 MiB every 8 ms | 50,190 | 0.83 | 22, 22, 54 and 273 ms |

So pacing cannot remove these stalls. Reusing table files, or a mount without `discard`, should; neither was tried.

## Other runs of `mix`

`sustained_peak --duration 540` of eb2214e1 on a quiet machine, with everything on its disk, had these p99 for its minutes: 14.2, 12.4, 14.7, 20.2, 13.7, 221, 98, 16.9 and 21.1 ms. The ledger check passed.
Steal was 1.0% on average, and 19% in one second of the sixth minute. The backup was in the fourth. Only a few seconds of that trace were kept, so the other misses have no cause.

Alternating runs of 130 s at 50,000/s on the shared machine, with the archive, a backup and purges, and 0.0% steal. They show no gain: the load on the other cores moved the p99 more than the change.

| Build | p99 ms | p99.9 ms |
|---|---|---|
| Before the changes | 20.7; 17.0; 85 | 45; 77; 422 |
| 3292aa9c | 12.5; 20.4; 150 | 25; 64; 307 |
