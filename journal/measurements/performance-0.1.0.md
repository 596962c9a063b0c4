# Performance of release 0.1.0

[docs/performance.md](../../docs/performance.md) has the current figures.

**Main number: 60,000 transfers/s** with a p99 within 20 ms (7.5 to 15.9 ms in three runs), open loop, on a primary with three
replicas. In a closed loop, `transfer` commits 108,000/s, which is 16 times PostgreSQL's rate.

One virtual machine (32 AMD EPYC vCPUs, 125 GiB, one ext4 virtual disk) runs the four nodes and the client. There are 10,000,000
accounts and 4 GB per node, TallyDB has 3,000 connections, and durability and isolation are the defaults. Every run's answers were
checked on all running nodes. [benchmarking.md](../../docs/benchmarking.md) describes the workloads, and [Method](#method) the runs.
The baseline is TallyDB's [first complete build](baseline.md).

## Closed loop

Commits/s: the median and range of three alternating runs.

| Server and client | `transfer` | `transfer_returning` | `transfer_uniform` | `transfer_pipelined` | `transfer_two_phase` |
|---|--:|--:|--:|--:|--:|
| TallyDB, `tallydb bench` | 108,254 (108,172 to 118,716) | 49,509 (48,714 to 51,103) | 121,299 (114,588 to 127,144) | 210,191 (202,333 to 218,795) | 72,334 (71,597 to 72,638) |
| TallyDB, pgbench | 105,866 (102,161 to 107,466) | 43,919 (43,060 to 44,438) | 121,198 (110,123 to 121,329) | 177,622 (167,550 to 180,618) | 59,485 (59,450 to 60,662) |
| Baseline, `tallydb bench` | 100,561 (100,135 to 107,043) | 33,536 (31,905 to 33,639) | 115,892 (111,333 to 116,051) | 191,471 (181,746 to 191,837) | 67,308 (65,042 to 68,211) |
| Baseline, pgbench | 79,923 (77,258 to 85,560) | 28,308 (27,583 to 28,596) | 87,135 (86,840 to 100,168) | 129,478 (128,618 to 141,618) | 50,297 (49,694 to 51,314) |
| PostgreSQL 18.6, `tallydb bench` | 6,585 (6,366 to 6,836) | 6,240 (6,225 to 6,248) | 25,409 (24,725 to 26,290) | 7,756 (7,685 to 8,069) | 14,025 (13,184 to 14,514) |
| PostgreSQL 18.6, pgbench | 6,763 (6,489 to 6,991) | 5,873 (5,844 to 5,885) | 25,435 (25,120 to 25,795) | 7,720 (7,308 to 7,871) | 13,400 (11,543 to 13,864) |
| MySQL 9.6, sysbench | 3,590 (3,517 to 3,644) | 3,671 (3,389 to 3,799) | 9,378 (8,976 to 10,003) | 3,734 (3,659 to 3,801) | 1,770 (1,759 to 1,860) |
| **Ratio** | **16.0** | **7.9** | **4.8** | **27.1** | **5.2** |
| Target | 10: met | 5, and 40,000/s: met | 5: **missed** | 20, and 200,000/s: met | 4: met |

The ratio is that of `tallydb bench` on TallyDB to the best peer median. With pgbench on both sides, the ratios are 15.7, 7.5, 4.8, 23 and 4.4.

- `transfer_uniform` misses its ratio: TallyDB exceeds the 110,000/s that the target assumed, but PostgreSQL reaches 25,000/s.
- `transfer` is short of its further goal of 120,000/s.
- At 3,000 connections, `transfer_returning` has a p99 of 0.7 s: transfers to the busiest merchant queue for its lock.

| `transfer` | TallyDB | PostgreSQL 18.6 |
|---|--:|--:|
| One connection | 1,064 (904 to 1,174) | 733 (715 to 809) |
| 10,000 connections | 92,302 (89,187 to 95,683) | Not measured |

### Ledger workloads

The target is 3 times PostgreSQL's rate.

| Workload | TallyDB | PostgreSQL 18.6 | Ratio |
|---|--:|--:|--:|
| `read_back` | 89,062 (85,788 to 92,751) | 5,697 (5,478 to 6,180) | 15.6 |
| `for_update` | 83,905 (82,741 to 88,843) | 5,564 (4,948 to 6,210) | 15.1 |
| `upsert` | 93,963 (92,897 to 95,142) | 5,456 (5,115 to 5,716) | 17.2 |
| `typed_columns` | 82,887 (76,416 to 103,015) | 6,228 (4,140 to 6,356) | 13.3 |
| `deadlocks` | 38,608 (34,236 to 39,047) | 5,557 (4,982 to 5,734) | 6.9 |
| `for_update_both` | 7,083 (6,772 to 7,392) | 5,113 (5,106 to 5,887) | 1.4: **missed** |

`for_update_both` holds the busiest merchant's lock from its `SELECT ... FOR UPDATE` until `COMMIT`, and its p99 at 3,000 connections is 5 s.
`typed_columns` has five runs of TallyDB and four of PostgreSQL, from two machines.

## Open loop

Latency counts from each transfer's scheduled start. Each value is one run, in the order of the runs.

| Offered/s | `transfer` p99 ms | p99.9 ms | `mix` p99 ms | p99.9 ms | Baseline, `transfer` p99 ms |
|--:|--:|--:|--:|--:|--:|
| 40,000 | 15.9, 7.2, 6.3 | 41.0, 23.4, 9.7 | 6.8, 7.7, 7.1 | 9.7, 30.0, 16.1 | 14.8, 17.5, 17.9 |
| 60,000 | 15.9, 7.5, 11.2 | 37.1, 13.4, 53.8 | 12.7, 18.9, 13.4 | 34.8, 44.8, 19.7 | 37.1, 25.0, 17.2 |
| 65,000 | 40.7, 36.1, 33.3 | 59.9, 94.7, 51.7 | 33.0, 30.6, 26.5 | 50.7, 49.7, 41.7 |  |
| 70,000 | 32.1, 28.0, 14.5 | 60.7, 63.2, 29.7 | 48.9, 23.7, 22.7 | 72.2, 43.8, 34.8 | 62.2, 55.0, 70.1 |
| 80,000 | 51.2, 54.5, 118 | 74.8, 85.0, 172 |  |  |  |

PostgreSQL's p99 on `transfer` is 5.5 to 6.3 ms at 4,000/s, and 218, 6.5 and 8.8 ms at 5,000/s, the highest rate tried.
The runs at 65,000/s are from a second machine of the same type. They are slower than the first machine's at 70,000/s,
so the main number may be lower there; 60,000/s was not measured on it.

The targets at 40,000/s are a p99 of 10 ms and a p99.9 of 50 ms. **One of the six runs misses the first**: the first run after the
load and the warm-up. TallyDB's replica lag was at most 18 ms at every rate.

![p99 by throughput](performance-0.1.0/latency-by-throughput.svg)

## Fifteen minutes at 40,000/s

One run of `transfer`: 36,202,747 commits, p50 2.8 ms, **p99 5.9 ms**, p99.9 9.9 ms, maximum 87 ms, replica lag at most 16 ms.
All 90 intervals of 10 s meet both targets; the worst p99 is 7.6 ms and the worst p99.9 is 41 ms.

![Latency by time](performance-0.1.0/latency-by-time.svg)

| Minute | Primary memory MB | Largest replica memory MB | Log MB | Purged segments |
|--:|--:|--:|--:|--:|
| 0.5 | 1,870 | 826 | 919 | 0 |
| 2.5 | 3,043 | 858 | 2,047 | 0 |
| 5 | 3,454 | 847 | 2,885 | 10 |
| 10 | 3,515 | 850 | 2,832 | 55 |
| 15 | 3,610 | 875 | 2,846 | 99 |

The log's size and the replicas' memory are flat. The primary's memory is within its 4 GB budget but **not quite flat**: after minute 5
it gains 16 MB a minute, while the ledger grows. Two single nodes, side by side for 13 minutes, differ on where that ends:

| Budget MB | Load | Commits | Memory MB from minute 2 on |
|--:|---|--:|---|
| 4,000 | `transfer_pipelined` at 120,000/s | 94 million | 3,458 to 3,587, without a trend |
| 1,000 | `transfer` at 40,000/s | 31 million | 908, rising to 992 and still rising |

## Failures at 40,000/s

Three runs each, with 1,000,000 accounts. Two switchover runs had 6% CPU steal.

| Event | Longest time without a commit, ms | Slowest transfer, ms |
|---|--:|--:|
| Primary killed | 1,136 to 1,286 | 1,358 to 1,407 |
| Primary paused | 1,129 to 1,346 | 1,275 to 1,497 |
| Primary cut off | 1,172 to 1,314 | 1,338 to 1,452 |
| Switchover | 143 to 168 | 324 to 558 |
| Replica killed | 8 to 14 | 20 to 21 |
| All nodes killed and restarted | 1,572 to 1,888 | 1,670 to 2,050 |

One run with 10,000,000 accounts and 3% steal, in intervals of 0.25 s. No transfer committed for 1,186 ms.

| Seconds after the primary is killed | Before | 0 to 1.2 | 1.3 | 1.6 | 1.8 | 2.1 | 2.3 | 2.6 to 7.3 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Commits/s | 40,000 | 0 | 28,000 | 99,000 | 101,000 | 83,000 | 63,000 | 40,000 |
| p99 ms | 4.9 to 6.9 | | 1,311 | 1,278 | 844 | 528 | 251 | 6.1 to 19 |

[A later section](#beside-a-500-mb-transaction) has the latency beside a 500 MB transaction.

## Distance to the limits

The ceiling is a server that only answers and locks, with no SQL, storage or replicas. It was measured separately on the same type of
machine, in single runs of a few seconds, with 3,000 and with 256 connections.

| Workload | TallyDB | Ceiling | Share of the higher ceiling | What limits TallyDB |
|---|--:|--:|--:|---|
| `transfer` | 108,000/s | 85,000 to 143,000/s | 76% | CPU for five round trips, on cores that the client and three replicas share |
| `transfer_returning` | 49,500/s | 48,000 to 72,000/s | 69% | The busiest merchant's lock is held for two client round trips |
| `transfer_uniform` | 121,000/s | 292,000 to 299,000/s | 41% | CPU for five round trips, and four copies of the engine's work |
| `transfer_pipelined` | 210,000/s | 970,000/s, without locks | 22% | CPU in the SQL threads |

[transaction-scheduling.md](../decisions/transaction-scheduling.md) has the profiles. On an earlier build, the commit pipeline and the engine
of one node, without SQL, took 520,000 to 590,000 transfers/s on 8 cores (`commit_benchmark --nodes 1 --rate 1000000`).
`tools/benchmark/stage_report.py DIR` shows which commit stage or thread is busy in a running group.

## Method

| Subject | Choice |
|---|---|
| Run length | 8 s after 2 s of warm-up; 6 s for the ledger workloads and PostgreSQL's open loop, and 3 s for one connection. Each run starts with an empty ledger, so only the 15-minute run shows the cost of a growing one |
| Peer connections | 64; 128 (PostgreSQL) or 256 (MySQL) for `transfer_uniform`, 256 for `transfer_two_phase` and the open loop, and 32 for `for_update_both`. The counts come from short trials on some of the workloads; both peers are slower with 3,000 |
| Peer durability | Weaker than TallyDB's: PostgreSQL waits for one replica's sync instead of two, and MySQL for none |
| Peer tuning | Huge pages, a fill factor of 90 and a warm-up after the checkpoint. PostgreSQL reaches at least 96% of its best rates from 20 s runs alone on the machine, except in `transfer_returning` (6,240 against 7,189/s; the ratio to that is 6.9). MySQL reaches 70% to 115% of its own best such runs, which are all below PostgreSQL's here |
| TallyDB settings | `log_retention_seconds=30` in the comparisons, to fit 16 nodes on the disk. The balance reads of `mix` use no lease, the default |
| CPU steal | A run above 3% would be repeated, for any server. No compared run exceeded that, and most had 0.1% or less. Steal matters: at 28%, `transfer_returning` falls to less than a third |

```sh
sysctl vm.nr_hugepages=4800
tools/benchmark/compare.py --directory /var/tmp/compare --plan tools/benchmark/performance.plan --warmup 2 --duration 8 \
    TallyDB:tallydb:build/tallydb:3000:log_retention_seconds=30 Baseline:tallydb:BASELINE:3000:log_retention_seconds=30 \
    PostgreSQL:postgresql:PEER_BIN:64 MySQL:mysql:PEER_BIN:64 > results.jsonl
tools/benchmark/summarize.py results.jsonl --latency-plot latency.svg
tools/benchmark/endurance.py --directory /var/tmp/endurance > endurance.json
tools/benchmark/summarize.py endurance.json --timeline-plot timeline.svg
tools/benchmark/endurance.py --directory /var/tmp/kill --duration 12 --kill-after 9 --progress-interval 0.25
PYTHONPATH=tests python3 -m faults.measure_failover --directory /var/tmp/failover
```

`PEER_BIN` holds the peers' programs, and `BASELINE` is the baseline's executable. pgbench is version 15. The plan takes
about 50 minutes; its parts were run separately, each on newly loaded servers. [results.jsonl](performance-0.1.0/results.jsonl) has every run of it, with rounded values.

## Time lost to a failure

Measured at the client as the longest time without a commit, in three runs each. Four nodes and the client share one
8-core machine, with 1,000,000 accounts and 3,000 connections. The offered load is 20,000 transfers/s, which nearly saturates the
machine: without a fault, the slowest transfer takes 0.4 to 0.8 s. Every run's ledger is checked on all nodes.

```sh
PYTHONPATH=tests /usr/bin/python3 -m faults.measure_failover --directory /var/tmp/failover --rate 20000
```

| Fault | Time without a commit | Slowest transfer | Target |
|---|--:|--:|--:|
| None | 13 to 15 ms | 0.4 to 0.8 s | |
| A replica is killed or paused | 12 to 37 ms | 0.1 to 0.7 s | No pause |
| Switchover | 0.36 to 0.39 s | 1.4 s | 0.5 s |
| The primary is killed | 1.42 to 1.47 s | 2.4 to 2.5 s | 2 s |
| The primary is paused | 1.43 to 1.48 s | 2.2 to 2.5 s | 2 s |
| The primary is cut off | 1.32 to 1.55 s | 2.1 to 2.4 s | 2 s |
| All nodes are killed and restarted (`--load-seconds 25`) | 1.76 to 2.18 s | 2.5 to 3.2 s | 5 s |
| All nodes lose power and restart (`--load-seconds 25`; in-memory disks) | 1.87 to 2.44 s | 2.1 to 2.7 s | 5 s |

## Read confirmation

| Transactions/s in three alternating runs | Connections | Default | `read_lease = true` |
|---|--:|--:|--:|
| Point read | 1 | 1,500 to 5,100 | 21,700 to 30,100 |
| Point read | 16 | 20,000 to 58,000 | 236,000 to 352,000 |
| Point read | 512 | 202,000 to 260,000 | 231,000 to 335,000 |
| Point read, then a transfer | 512 | 19,400 to 27,300 | 20,900 to 29,000 |
| Transfer | 512 | 22,600 to 38,000 | 23,400 to 31,200 |

Four nodes and pgbench share one 8-core AMD EPYC virtual machine. Between machines, a read also takes
their network round trip.

## Beside a 500 MB transaction

Four nodes and the client share one 8-core virtual machine (AMD EPYC) and its disk. The client offers 5,000 small commits/s from
64 connections, and the large transaction copies 524,288 rows. The runs are from three such machines, with release 0.1.0.

```sh
PYTHONPATH=tests /usr/bin/python3 -m faults.measure_large_transaction --directory /var/tmp/large --runs 5
```

| Large transaction | Runs | Small commits, p99 (ms) | Maximum (ms) | Memory added on the primary (MB) | On a replica (MB) |
|---|--:|--:|--:|--:|--:|
| Target | | 50 | 180 | 256 | 256 |
| None | 3 | 4 to 7 | 9 to 14 | | |
| `COMMIT` | 24 | 7 to 31 | 17 to 72 | 130 to 155 | At most 20 |
| | 3 that miss | 73, 210, 1,180 | 118, 293, 1,247 | 151 to 166 | At most 15 |
| `PREPARE TRANSACTION`, `COMMIT PREPARED` | 24 | 6 to 16 | 19 to 56 | 116 to 168 | At most 15 |
| | 3 that miss | 53, 209, 8,782 | 96, 309, 8,949 | 165 to 199 | At most 13 |
| `COMMIT`, on one 32-core machine | 3 | 7.0 to 8.5 | 25 to 34 | 137 to 141 | At most 15 |
| Prepared, on that machine | 3 | 7.6 to 8.3 | 29 to 43 | 142 to 153 | At most 14 |

The six misses fall within the same six minutes, and five of them are consecutive runs on one machine. The likely cause is CPU time
that the host withheld: that machine's total steal time was five times that of another one, but it was not recorded per run. In the 24
runs that did record it, steal time was at most 2% of the cores, and all met the targets.

- The large transaction yields to small commits, and takes 18 to 37 s in the runs that meet the targets.
- Its commit stalls all other commits once, for 20 to 65 ms, while the engine ingests the table files.
- The primary's figure includes the caches that the small commits fill meanwhile, about 2 MB/s within `memory_budget_mb`.

## Latency of each kind of statement

Microseconds per prepared statement on one connection over loopback: the median of three alternating
one-second runs. The small tables have 1,000 entries and 100 accounts, the large ones 1,000,000 and 100,000.
Each write is a durable commit. The ratio is PostgreSQL's time divided by TallyDB's.

| Statement | Small: TallyDB | PostgreSQL | Ratio | Large: TallyDB | PostgreSQL | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| Primary key lookup | 51 | 122 | 2.39 | 59 | 127 | 2.14 |
| Unique index lookup | 48 | 98 | 2.03 | 69 | 132 | 1.92 |
| Five keys (`IN`) | 55 | 136 | 2.49 | 80 | 145 | 1.81 |
| Key range, 100 rows | 168 | 214 | 1.27 | 117 | 199 | 1.70 |
| Key range, sum of 100 | 121 | 153 | 1.26 | 116 | 179 | 1.54 |
| Index range, 10 rows | 87 | 174 | 1.99 | 191 | 197 | 1.03 |
| Index range, newest row | 69 | 134 | 1.94 | 71 | 121 | 1.72 |
| Index range, count | 74 | 173 | 2.33 | 66 | 142 | 2.15 |
| Index range, 1,000 rows | 454 | 285 | 0.63 | 6,183 | 2,718 | 0.44 |
| `max` of the key | 65 | 156 | 2.40 | 48 | 100 | 2.07 |
| Join of one account | 81 | 213 | 2.63 | 144 | 166 | 1.15 |
| `FOR UPDATE` | 42 | 547 | 12.94 | 46 | 380 | 8.35 |
| Scan: count | 377 | 195 | 0.52 | 301,460 | 92,009 | 0.31 |
| Scan: filter and sum | 491 | 252 | 0.51 | 413,043 | 120,731 | 0.29 |
| Scan: top 10 | 479 | 303 | 0.63 | 359,489 | 165,412 | 0.46 |
| Scan: sort | 612 | 517 | 0.85 | 545,952 | 1,328,498 | 2.43 |
| Scan: `GROUP BY` | 513 | 371 | 0.72 | 557,499 | 2,223,611 | 3.99 |
| Scan: count `DISTINCT` | 607 | 464 | 0.76 | 611,800 | 628,175 | 1.03 |
| Scan: join | 773 | 462 | 0.60 | 853,475 | 637,830 | 0.75 |
| Scan: `NOT EXISTS` | 637 | 207 | 0.32 | 232,964 | 68,096 | 0.29 |
| Scan: all rows | 901 | 872 | 0.97 | 763,085 | 1,088,949 | 1.43 |
| `UPDATE` by key | 333 | 359 | 1.08 | 380 | 396 | 1.04 |
| `UPDATE` by unique index | 402 | 405 | 1.01 | 334 | 384 | 1.15 |
| `UPDATE` of 100 rows | 1,407 | 684 | 0.49 | 1,390 | 1,761 | 1.27 |
| `INSERT` with foreign key | 322 | 363 | 1.13 | 444 | 446 | 1.00 |
| `INSERT` of 100 rows | 961 | 701 | 0.73 | 1,344 | 884 | 0.66 |
| Upsert | 284 | 329 | 1.16 | 786 | 596 | 0.76 |
| `INSERT` and `DELETE` by key | 594 | 661 | 1.11 | 1,433 | 990 | 0.69 |
| `UPDATE` of every account | 1,156 | 647 | 0.56 | 522,074 | 853,092 | 1.63 |

Point reads and short ranges are faster than PostgreSQL's. Single-row writes run at 1.0 to 1.2 times its speed, except the upsert
and the `INSERT` and `DELETE` on the large tables. Also slower are:

- Most full scans. RocksDB's iterator takes about 70% of a count.
- Fetching many rows through a secondary index. A row costs about 6 µs until it is in the primary's row cache, which a
  statement fills with at most 2,048 rows.
- Inserting 100 rows, and updating the same 100 rows of the small table again and again.

The machine was an otherwise idle 8-core AMD EPYC virtual machine. Times vary up to twofold between measurements.
TallyDB ran as one node with
`memory_budget_mb=4000`. PostgreSQL 15 ran with `shared_buffers=4000MB` and `random_page_cost=1.1`, without JIT or parallel workers.

```sh
tools/benchmark/run.py time_statements --tallydb "$TALLYDB" --postgresql "$POSTGRESQL" --entry-count 1000000
```

## TLS between nodes

| Message | CPU of both ends, plaintext | With TLS |
|---|---|---|
| 300 B | 9 µs | 10 µs |
| 16 kB | 9 µs | 18 µs |
| 1 MB | 0.16 ms | 1.3 ms |

Medians of nine runs of `build/group_tls_benchmark` on loopback, on an 8-core AMD EPYC virtual machine, with release 0.1.0,
which used OpenSSL instead of GnuTLS. At 1.2 µs per kB, TLS costs a group of four about 3.5 µs for each kB of log.

## Large data

The [method](performance-0.2.0.md#data-larger-than-memory) is that of release 0.2.0, on 8-core machines whose speed varied by a factor of up to three. That release
waited a whole election timeout before a failover. The deletion from 20 million rows is from a later build.

```sh
alias measure='sudo tools/benchmark/run.py large_data --memory-mb 950 --directory DIR'
measure --rows 205000000 --seconds 20 --steps restart restart restart restart restart
# A group: load on db1, copy SECRETS to db2 and db3, serve there, and measure on db1.
measure --rows 205000000 --secrets-directory SECRETS --hosts db1 --steps
measure --rows 205000000 --secrets-directory SECRETS --hosts db1 db2 db3 --host-index 1 --steps serve
measure --rows 205000000 --secrets-directory SECRETS --hosts db1 db2 db3 --delete-percent 15 --steps failover seed delete
```

A restart after `kill -9` at 5,000 transfers/s, with a cold page cache, commits again after 0.6 to 1.3 s at every size from 0.2 to 20 GB.

Short runs contain fewer compactions than a steady state does. `engine_benchmark --transfers 60000000 --group-size 400` measures
those: while random transfers grow the data to 4 GB, each costs 790 bytes of flushes and compactions, and 10 µs of CPU for them.

### Three nodes on three machines

Transfers run at 5,000/s meanwhile, and every node has the same memory limit. The machines are connected by a software tunnel.

| | 2 million rows | 20 million rows | 205 million rows |
|---|---|---|---|
| Data | 0.3 GB | 2.5 GB | 20.8 GB |
| Time without a commit after the primary is killed (s), three runs | 1.16-1.27 | 1.15-1.26 | 1.17-1.27 |
| Rows deleted, in statements of about 300,000 (one run) | 1.3 million | 10.2 million | 32.1 million |
| Concurrent `DELETE` statements | 2 | 2, on a single 4-core node | 1 |
| Duration (s) | 14 | 142 | 1,158 |
| p99 of the transfers meanwhile (ms) | 11 | 41 | 61 |
| Longest time without a commit (ms) | 19 | 53 | 46 |
| Data before and after, new transfers included (GB) | 0.29, 0.25 | 2.45, 1.29 | 20.79, 18.70 |

The space returns within two minutes, without `VACUUM`: a bulk deletion or a dropped table starts its own compactions.

### Restart with many files

A node commits before it has opened its table files, and opens and checks them in the background. Until then, every read that
misses the row cache moves to another thread. `sudo build/engine_open_benchmark --files N --drop-caches`, three runs:

| Table files | As many as in | First read (ms) | All files open (ms) |
|---|---|---|---|
| 200 | 13 GB | 14-16 | 31-38 |
| 2,000 | 130 GB | 32-36 | 156-170 |
| 19,000 | 1.2 TB | 247-367 | 1,490-1,730 |

The files are small, so the last column omits the time to read filters. The machine's descriptor limit allowed no more files.
