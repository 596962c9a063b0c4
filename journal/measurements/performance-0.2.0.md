# Performance of releases 0.2.0 and 0.3.0

The manual's figures until release 0.4.0. The first section is of 0.3.0, and the others are of 0.2.0 or of builds that preceded it. The commands are those of release 0.3.0.
[docs/performance.md](../../docs/performance.md) has the current figures.

All machines are AMD EPYC virtual machines on shared hosts. *CPU steal* is the share of time in which their cores waited for the host; at 20 to 30%, rates
fall by about half. Unless a section says otherwise, a figure is the range, or the median and range, of three alternating runs, TallyDB has its default durability and
isolation, and PostgreSQL is version 18. Most runs take seconds, and so omit the cost of sustained compaction. [Benchmarking](../../docs/benchmarking.md) describes the
workloads, the checks of their answers and PostgreSQL's settings.

## Release 0.3.0

Since this release, each log write is synced twice, which costs more on a disk with slow syncs.

The table has `tallydb bench --workload mix --sslmode require --connections 3000 --accounts 2000000 --duration 8`, with four nodes and the client on one 32-core machine.
A second run follows each, in which the primary is killed. The ledger check passes in all of them.

| `--row-locking` | Commits/s, 0.2.0 | 0.3.0 | Time without a commit, 0.2.0 | 0.3.0 |
|---|--:|--:|--:|--:|
| `escrow` | 86,700 (79,789 to 90,001) | 84,065 (80,091 to 90,891) | 214 to 241 ms | 193 to 206 ms |
| `exclusive` | 68,982 (68,528 to 69,700) | 61,943 (61,670 to 63,703) | 195 to 210 ms | 178 to 207 ms |

The table is of an earlier build of 0.3.0. Three alternating runs of the final source, on a host with much CPU steal, vary too much to show a difference. Under `escrow` it had
41,287 to 57,543 commits/s, against 23,596 to 52,818 for 0.2.0. Under `exclusive` it had 18,633 to 30,508, against 9,138 to 31,752.

## Main number

**50,000 transfers/s** (30,000 to 60,000 in three rounds) is the highest offered rate of `mix` over TLS, under [`escrow`](../../docs/busy-rows.md), with a p99 within 20 ms.

Four nodes with 4 GB each and the client share one 32-core machine and its disk, with 10,000,000 accounts and 3,000 connections. In each round, the rate descends in
steps of 10,000/s until a run of 5 s, after 1 s of warm-up, meets the limit. Latency counts from each transfer's scheduled start. Each release uses its own client.
The journal has [every run](release-measurements.md#the-runs-of-45474b0).

| `mix`, offered transfers/s | Release 0.2.0 | CPU steal, % | Release 0.1.0 (steal up to 1.8%) |
|---|--:|--:|--:|
| TLS | **50,000** (30,000 to 60,000) | 0.1 to 5.9 | 30,000 (30,000 to 40,000) |
| Without TLS | 50,000 (40,000 to 60,000) | 0.1 to 3.9 | 50,000 (50,000 to 60,000) |
| TLS, `exclusive` locking | 40,000 (30,000 to 40,000) | 0.1 to 9.3 | |
| TLS, with 18 cores for the primary, 10 for the client and 4 for the replicas | 50,000 (50,000 to 70,000) | 0.3 to 4.1 | |

In the first three rows, the lowest result is from the round with the most steal.

```sh
tools/benchmark/run.py main_number --directory /var/tmp/main --warmup 1 --duration 5    # Last row: add --partition-cores --rows tls.
```

## Closed loop

Commits/s in the setup of the main number, under `escrow`. CPU steal was 0.1 to 3.9% (6.1% in the slowest `exclusive` run), and at most 1.1% for release 0.1.0.

| Workload | TLS | Release 0.2.0 | Its p99, ms | Release 0.1.0 | Its p99, ms |
|---|---|--:|--:|--:|--:|
| `mix` | Yes | 71,441 (59,367 to 73,680) | 72 to 89 | 60,726 (58,149 to 64,754) | 83 to 97 |
| `mix`, separate cores | Yes | 81,444 (76,245 to 81,680) | 64 to 68 | | |
| `mix`, `exclusive` | Yes | 67,463 (51,627 to 72,517) | 373 to 770 | | |
| `ledger_function`, `exclusive` | Yes | 97,653 (84,680 to 100,123) | 171 to 181 | | |
| `transfer` from stock pgbench, 10 s including the logins | Yes | 61,246 (60,168 to 62,462) | 78 to 83 | 64,555 (63,743 to 65,140) | 184 to 261 |
| `mix` | No | 80,630 (76,787 to 82,023) | 64 to 68 | 96,120 (88,078 to 97,425) | 54 to 61 |
| `transfer_uniform` | No | 88,687 (87,166 to 101,315) | 57 to 64 | 106,458 (101,324 to 108,460) | 48 to 55 |
| `transfer_pipelined` | No | 176,099 (159,762 to 180,167) | 28 to 31 | 180,266 (178,910 to 187,429) | 27 to 28 |

Without TLS, and with pgbench, release 0.2.0's highest rate is below that of 0.1.0.

PostgreSQL was measured in another series, beside an [earlier build](release-measurements.md#the-runs-of-66ec2cf) of release 0.2.0 with 3,000 TLS
connections, in runs of 4 s with at most 0.4% steal. It has no TLS, 64 connections for `transfer` and 32 for `ledger_function`, huge pages and a fill factor of 90, and waits for one
replica's sync instead of two.

| Workload | [Locking mode](../../docs/busy-rows.md) | The earlier build | Its p99, ms | PostgreSQL 18.6 | Ratio |
|---|---|--:|--:|--:|--:|
| `ledger_function` | `exclusive` | 98,558 (96,162 to 108,590) | 123 to 186 | 5,517 (5,490 to 6,192) | 18 |
| `ledger_function --merchants 1` | `exclusive` | 15,640 (15,342 to 15,918) | 289 to 295 | Not measured | |
| `transfer` | `exclusive` | 61,948 (60,715 to 64,866) | 545 to 586 | 5,143 (4,820 to 5,740) | 12 |
| `transfer` | `escrow` | 79,484 (72,988 to 85,453) | 65 to 68 | The same | 15 |

PostgreSQL's rate is still rising after its checkpoint in such short runs. With a [longer warm-up](performance-0.1.0.md#closed-loop), its `transfer`
reaches 6,585/s, which gives ratios of 9 and 12. Its `ledger_function` rate may be understated likewise.

`run.py main_number` prints most rows of the first table. For the others:

```sh
tools/benchmark/run.py compare --directory /var/tmp/pgbench --clients pgbench --warmup 0 --duration 10 TallyDB:tallydb:build/tallydb:3000:tls_mode=optional
tools/benchmark/run.py ledger_variants --directory /var/tmp/ledger --warmup 1 --duration 5 \
    TallyDB:tallydb:build/tallydb:3000:tls_mode=optional "PostgreSQL:postgresql:$POSTGRESQL_BIN:32" --cases original original:1
tallydb bench --workload transfer --row-locking exclusive --accounts 10000000 --connections 3000 --sslmode require --warmup 1 --duration 4
```

## Failover

Four nodes and the client share one 32-core machine. The client offers 40,000 transfers/s of `mix` on 1,000,000 accounts under `escrow`, from
3,000 TLS connections of an ordinary role, which all log in again after a failover. Times are in ms, from three runs with at most 0.1% CPU steal.

| The primary is | Time without a commit | Slowest transfer | Until the p99 is within 20 ms again |
|---|--:|--:|--:|
| Killed | 167 to 195 | 517 to 557 | 900 |
| Paused | 504 to 561 | 881 to 932 | 1,600 to 1,700 |

```sh
tools/benchmark/run.py failover --directory /var/tmp/failover --faults kill_primary pause_primary
```

## Separate machines

Four 8-core virtual machines ran one node each, and a fifth ran the client, on 2,000,000 accounts. TallyDB had `memory_budget_mb = 8000`
and client TLS. PostgreSQL 18 ran on the same machines with two synchronous replicas, 8 GB of buffers, 64 connections and no TLS.

The network is a tunnel with a round trip of about 2 ms that carries 68,000 to 93,000 round trips/s, or under 19,000 transfers of five
round trips. The hosts are shared, and equal runs differ by up to a factor of two. Runs take 5 s in a closed loop.

```sh
tallydb bench --workload WORKLOAD --accounts 2000000 --connections 3000 --threads 4 --warmup 2 --duration 5 --sslmode require
tallydb proxy --sslmode require --threads 3 --connections 8    # for the runs through the proxy
```

| Workload | [Locking mode](../../docs/busy-rows.md) | Connections | TallyDB commits/s | PostgreSQL | Ratio of the medians |
|---|---|--:|--:|--:|--:|
| `ledger_function` | `exclusive` | 3,000 | 44,890 to 52,509 | 1,979 to 2,230 | 21 |
| `ledger_function`, through the [proxy](../../docs/proxy.md) | `exclusive` | 3,000 | 46,197 to 58,281 | 1,979 to 2,230 | 22 |
| `ledger_interactive` | `exclusive` | 64 | 623 to 723 | 411 to 741 | 1.2 |
| `transfer` | `exclusive` | 64 | 2,332 to 4,206 | 1,410 to 1,701 | 1.7 |
| `transfer` | `escrow` | 3,000 | 12,431 to 12,638 | 1,410 to 1,701 | 8.2 |
| `transfer_two_phase_hot` | `escrow` | 3,000 | 10,033 to 16,354 | 759 to 1,245 | 13 |

A function removes the client's round trips from the lock and from the network. `escrow` removes them only from the lock, so the network
limits it here. At these saturating loads, the p99 of `ledger_function` is 171 to 252 ms, and that of the `escrow` runs 1.1 to 3.3 s.

With 200,000 accounts, runs of 3 s and a round trip of 2.7 ms, `transfer` under `escrow` made 14,000 to 16,192 commits/s, and
`transfer_credit_first` 14,554 to 15,893. PostgreSQL with each balance split over 32 rows (`transfer_sharded.pgbench`, 512 connections, 6 s)
made 5,454 to 5,872; only its sum of balances was checked.

### TigerBeetle

TigerBeetle 0.17.9 ran its own benchmark on the same machines: 600,000 transfers, 1,000 busy accounts, six clients with batches of 500,
2.5 GB of caches and no TLS. Its answers were not checked, and it commits on two of four replicas. TallyDB's runs took 8 s.

| Three alternating runs | Transfers/s | p99 ms |
|---|--:|--:|
| TallyDB, `ledger_function` through the proxy | 53,918 to 54,248 | 217 to 232 |
| TigerBeetle | 55,164 to 60,703 | 148 to 173 |

### pgledger

Unmodified [pgledger](https://github.com/pgr0ss/pgledger), with pgbench calling `pgledger_create_transfer` for two random accounts. Transfers/s in
three alternating runs of 3 s, at the better of 20 and 100 connections:

| Accounts | TallyDB | PostgreSQL | Ratio of the medians |
|--:|--:|--:|--:|
| 10 | 5,518 to 5,701 | 425 to 492 | 11.5 |
| 50 | 8,888 to 10,224 | 1,409 to 1,518 | 6.2 |

## Escrow locking

Commits/s under [`escrow`](../../docs/busy-rows.md), with four nodes, the client and 2,000,000 accounts on one 32-core machine, in runs of 2 s (pgbench: 3 s).
TallyDB has 3,000 connections, and PostgreSQL the better of 32 and 256, with one synchronous replica.

| Workload | TallyDB | PostgreSQL 18 | Ratio |
|---|--:|--:|--:|
| `transfer` | 119,611 (117,762 to 123,801) | 6,697 (6,541 to 7,240) | 18 |
| The same after a failover, with 1,000 open prepares on the five busiest rows | 121,594 (112,342 to 124,356) | | |
| `transfer_credit_first` | 124,184 (114,594 to 124,822) | | |
| `transfer_two_phase_hot` | 74,510 (73,405 to 75,478) | 3,702 (3,494 to 4,014) | 20 |
| `transfer` from pgbench; PostgreSQL splits each balance over 32 rows, its usual remedy | 91,246 (84,428 to 101,994) | 21,303 (19,928 to 21,971) | 4.3 |
| `transfer_with_fee` from pgbench: every transfer also credits one fee account | 52,333 (52,330 to 54,871) | | |

```sh
tools/benchmark/run.py busy_rows --directory /var/tmp/busy --accounts 2000000 --duration 2 \
    TallyDB:tallydb:build/tallydb:3000 "PostgreSQL:postgresql:$POSTGRESQL_BIN:32,256"
```

## CPU time

µs per commit in the [closed-loop](#closed-loop) runs, with release 0.1.0 in parentheses. Release 0.2.0's client polls before it sleeps, which counts as CPU time.

| Workload | TLS | Primary | One replica | Client |
|---|---|--:|--:|--:|
| `mix` | Yes | 215 to 243 (260 to 285) | 15 to 27 (11 to 12) | 130 to 144 (124 to 138) |
| `mix` | No | 187 to 200 (167 to 172) | 11 to 14 (9 to 20) | 110 to 119 (78 to 84) |
| `transfer_uniform` | No | 154 to 178 (149 to 157) | 16 to 18 (16 to 17) | 84 to 88 (72 to 76) |
| `transfer_pipelined` | No | 83 to 88 (83 to 87) | 13 to 14 (10 to 11) | 20 (18 to 19) |

```sh
tools/benchmark/run.py cpu_budget --directory /var/tmp/budget --warmup 1 --duration 5 mix:0:require    # One row by itself.
```

## Reads

Point reads on the primary, [confirmed by a replica or under a lease](../../docs/replication.md#reads). Four nodes and pgbench share one 32-core machine, in runs of 1 s.

| Connections | Point reads/s, default | `read_lease = true` | Ratio |
|--:|--:|--:|--:|
| 1 | 8,515 (6,877 to 9,342) | 14,616 (10,117 to 15,726) | 0.58 |
| 16 | 104,358 (94,644 to 110,408) | 211,501 (172,576 to 244,166) | 0.49 |
| 256 | 478,829 (457,857 to 534,358) | 658,084 (631,122 to 693,381) | 0.73 |

Between machines a read takes two network round trips: 4.6 to 5.0 ms where a statement without a confirmation took 2.5 to 2.7 ms.

```sh
tools/benchmark/run.py applications --directory /var/tmp/reads --seconds 1 Default:tallydb:build/tallydb:1,16,256 \
    Lease:tallydb:build/tallydb:1,16,256:read_lease=true --patterns select_only
```

## Applications

TallyDB has its defaults (`exclusive` locking, confirmed reads). On both servers, a commit waits for the primary's disk and two replicas'. All nodes and the
client share one 8-core machine, with a median CPU steal of 0.4 to 2.5%, and up to 23% in single runs. The
[scripts](../../tools/benchmark/benchmarks/application_suites) use prepared statements, and their invariants are checked on the primary.

The table has scripts per second in runs of 3 s, at the best connection count tried. In the first ten patterns, one merchant receives 10 to 13% of the payments.

| Pattern | Script | TallyDB | PostgreSQL | Ratio | Ratio at 64 connections |
|---|---|--:|--:|--:|--:|
| `card_authorization` | Token lookup; half lock, compute and write two balances | 10,417 (5,579 to 11,489) at 64 | 6,986 (6,069 to 7,076) at 16 | 1.5 | 2.0 |
| `optimistic_versions` | Read, then update if the version is unchanged | 13,945 (12,918 to 14,820) at 512 | 2,980 (2,712 to 3,252) at 16 | 4.7 | 6.0 |
| `duplicate_requests` | Savepoints; a fifth are duplicates | 14,431 (14,335 to 14,617) at 512 | 3,491 (3,196 to 3,948) at 64 | 4.1 | 3.9 |
| `history_pages` | Half read two pages of a join | 20,115 (15,691 to 21,157) at 512 | 7,385 (6,874 to 8,091) at 16 | 2.7 | 3.8 |
| `ledger_interactive` | Running balances in eight round trips | 4,899 (4,426 to 5,091) at 64 | 2,932 (2,849 to 2,957) at 16 | 1.7 | 2.2 |
| `double_entry` | Payment with an idempotency key, two postings, two balances | 12,381 (9,117 to 13,141) at 64 | 2,979 (1,487 to 3,487) at 16 | 4.2 | 7.9 |
| `foreign_keys` | Debit, postings, credit | 10,807 (8,937 to 12,474) at 64 | 1,777 (1,447 to 2,628) at 16 | 6.1 | 9.3 |
| `account_numbers` | The same through a unique text index | 18,651 (15,719 to 22,701) at 64 | 3,168 (3,158 to 4,121) at 16 | 5.9 | 12.1 |
| `balances_first` | Debit, credit, postings | 9,253 (8,852 to 11,574) at 64 | 1,507 (1,346 to 1,514) at 16 | 6.1 | 7.3 |
| `single_statement` | A transfer as one `WITH` statement | 39,068 (26,072 to 41,036) at 512 | 1,865 (1,611 to 2,182) at 64 | 20.9 | 11.6 |
| `ordered_locks` | `FOR UPDATE` on two wallets, then a transfer | 18,928 (18,531 to 22,336) at 512 | 5,928 (5,421 to 5,938) at 128 | 3.2 | 2.5 |
| `repeatable_read` | Read, then a transfer between wallets | 17,059 (16,214 to 17,407) at 512 | 4,696 (4,300 to 5,034) at 128 | 3.6 | 3.0 |
| `serializable` | The same at SERIALIZABLE | 10,161 (7,226 to 10,274) at 512 | 3,110 (2,813 to 3,227) at 128 | 3.3 | 2.7 |
| `batch_insert` | 20 postings in one `INSERT` | 6,443 (5,374 to 8,851) at 512 | 1,780 (1,615 to 1,886) at 16 | 3.6 | 4.0 |
| `hold_and_release` | Two transactions on a partial index | 13,382 (7,870 to 13,849) at 512 | 3,442 (1,955 to 3,535) at 64 | 3.9 | 2.3 |
| `outbox_queue` | Enqueue, then dequeue with `SKIP LOCKED` | 17,428 (15,875 to 17,799) at 512 | 4,749 (3,889 to 5,281) at 64 | 3.7 | 2.8 |
| `recent_postings` | Read an account's last 20 postings | 49,644 (34,621 to 52,361) at 64 | 45,792 (44,665 to 51,034) at 16 | 1.1 | 1.4 |

- `card_authorization` and `ledger_interactive` read a busy balance with `FOR UPDATE`, which waits for the previous commit. [A function](../../docs/busy-rows.md) does not.
- `recent_postings` depends on the row cache, and has 0.8 times PostgreSQL's rate at 16 connections. No other pattern was slower at 16 or 64.

```sh
tools/benchmark/run.py applications --directory /var/tmp/applications --account-count 200000 --seconds 3 \
    TallyDB:tallydb:build/tallydb:16,64,512 "PostgreSQL:postgresql:$POSTGRESQL_BIN:8,16,64,128" --patterns cards ledger running_balances
```

## pgbench, sysbench and a TPC-C-like mix

The setup is that of the applications. A cell has TallyDB's transactions per second, and in parentheses its ratio to PostgreSQL: medians of
runs of 2 s. Single runs often differ from the median by 20%, and those of `oltp_delete` by more, because it empties its table.

| Script | One node, 1 connection | 16 | 256 | Four nodes, 1 connection | 16 | 256 |
|---|--:|--:|--:|--:|--:|--:|
| `select_only` | 11,603 (1.72) | 147,740 (1.87) | 141,980 (4.27) | 9,227 (1.15) | 107,853 (1.01) | 193,276 (3.03) |
| `simple_update` | 1,440 (1.67) | 16,947 (1.97) | 32,272 (4.38) | 1,128 (1.75) | 8,711 (1.23) | 30,607 (3.21) |
| `tpcb_like` | 1,174 (2.18) | 15,312 (2.90) | 17,705 (7.32) | 1,037 (1.92) | 8,837 (1.71) | 21,028 (6.19) |
| `oltp_point_select` | 16,892 (2.15) | 146,198 (**0.73**) | 122,839 (1.74) | 10,235 (1.27) | 96,333 (**0.45**) | 129,383 (1.03) |
| `oltp_read_only` | 707 (2.21) | 4,662 (**0.68**) | 3,971 (1.46) | 516 (1.47) | 3,931 (**0.46**) | 4,295 (1.10) |
| `oltp_read_write` | 219 (1.41) | 2,326 (1.10) | 1,653 (6.64) | 157 (1.01) | 1,433 (**0.72**) | 1,718 (1.20) |
| `oltp_write_only` | 904 (1.55) | 10,361 (2.10) | 9,991 (13.53) | 1,024 (2.66) | 6,218 (1.56) | 10,172 (11.57) |
| `oltp_update_index` | 2,243 (1.48) | 17,574 (1.52) | 52,289 (3.36) | 1,150 (1.57) | 6,952 (1.02) | 41,353 (2.71) |
| `oltp_update_non_index` | 2,313 (**0.95**) | 20,932 (1.45) | 63,391 (3.99) | 1,401 (2.00) | 8,268 (1.17) | 43,660 (2.52) |
| `oltp_insert` | 2,043 (1.56) | 17,748 (1.60) | 49,117 (3.80) | 1,277 (1.87) | 7,926 (1.20) | 37,705 (2.72) |
| `oltp_delete` | 8,759 (2.14) | 101,061 (2.04) | 82,722 (1.72) | 4,107 (1.71) | 42,316 (1.23) | 63,733 (1.26) |
| `tpcc_like` | 278 (2.22) | 3,617 (2.78) | 1,729 (4.71) | 230 (1.24) | 1,938 (1.27) | 1,096 (2.08) |

sysbench's reads are slower than on PostgreSQL at 16 connections. TallyDB runs statements on half of the cores (`sql_thread_count`). With four
nodes it also [confirms each read](../../docs/replication.md#reads) with a replica, which PostgreSQL does not. On one node, `sql_thread_count = 16` with
`busy_poll_us = 0` usually gives 1.1 to 1.3 times PostgreSQL's read rate, but costs pgbench and the application scripts 29 to 44% of theirs.
On four nodes it halves the read rate.

```sh
tools/benchmark/run.py applications --directory /var/tmp/applications --account-count 200000 --seconds 2 --node-count 4 \
    TallyDB:tallydb:build/tallydb:1,16,256 "PostgreSQL:postgresql:$POSTGRESQL_BIN:1,16,256" --patterns pgbench sysbench orders
```

## Reports

35 [reports](../../tools/benchmark/benchmarks/time_reports.toml) read 1,000,000 transfers and 2,000,000 entries in memory, on one 8-core machine. TallyDB is one
node with `memory_budget_mb=2048`. PostgreSQL has `shared_buffers=1GB`, `work_mem=64MB` and `random_page_cost=1.1`, and no JIT or parallel workers. A run
takes the median of five alternating executions after an untimed one.

| Three runs | TallyDB's time divided by PostgreSQL's |
|---|--:|
| Geometric mean of [all reports](../decisions/report-execution.md#each-report) | 0.97 to 1.05 |
| The report with the highest ratio | 1.8 to 2.4 |
| `trial_balance`, the longest at about 1.1 s | 0.92 to 0.94 |
| CPU time; TallyDB [reads on several threads](../../docs/plans.md#long-scans) | 2.1 to 2.2 |

A first execution can take two to three times as long, because it changes its plan and misses the row cache. The p99 of
`tallydb bench --accounts 100000 --connections 256 --rate 10000` is 1.9 to 2.1 ms alone, and 4.5 to 5.5 ms beside two sessions that repeat full scans.

```sh
tools/benchmark/run.py time_reports --tallydb "$TALLYDB" --postgresql "$POSTGRESQL"
```

## Bulk operations

Four nodes and the clients share one 8-core AMD EPYC virtual machine and its disk. PostgreSQL 18 also waits for two of three replicas.
A table has 2,000,000 rows. The first two columns are seconds, from three alternating runs. The last two are from one run beside 5,000 `mix`
commits/s on other tables, with 1 to 13% CPU steal.

| Operation | TallyDB | PostgreSQL | Beside transfers | Their p99, ms |
|---|--:|--:|--:|--:|
| `CREATE INDEX CONCURRENTLY` | 1.3 to 1.5 | 1.5 to 1.8 | 5.2 | 57 |
| `CREATE INDEX` | 1.5 | 1.3 to 1.6 | 5.0 | 31 |
| `COPY` into a table with a key and an index | 9.1 to 10.9 | 12.3 to 13.3 | 19 | 12 |
| `pg_restore` with two keys, an index and a foreign key | 11.6 to 12.9 | 5.3 to 6.7 | 25 | 22 |
| `pgbench -i -s 20` | 3.6 to 5.3 | 2.1 to 2.4 | 14 | 14 |
| `COPY` of 500 MB of random text | 8.4 to 9.2 | 7.1 to 9.3 | 29 | 21 |
| `DELETE` of 1,000,000 rows | 3.0 to 3.2 | 0.9 to 1.0 | 8.0 | 27 |

| Rows per `DELETE`, without transfers | Rows/s, one connection | Eight connections |
|--:|--:|--:|
| 100 | 39,000 to 52,000 | 114,000 to 147,000 |
| 1,000 | 138,000 to 145,000 | 278,000 to 408,000 |
| 10,000 | 200,000 to 230,000 | 317,000 to 392,000 |

```sh
tools/benchmark/run.py bulk_operations tallydb:tallydb:build/tallydb:1 "postgresql:postgresql:$POSTGRESQL_BIN:1" \
    --directory /var/tmp/bulk --client-directory "$POSTGRESQL_BIN"    # Add --rate 5000 or --deleters 8.
```

## Data larger than memory

One node shares a 32-core machine and an ext4 disk with the client, which runs `transfer` without TLS. The ledger is loaded in key order, with one account for
every five rows. The server then restarts with an empty page cache, in a cgroup whose limit includes that cache. TallyDB gets half of the limit as
`memory_budget_mb`; PostgreSQL gets a quarter as `shared_buffers`, and `max_wal_size=2GB`.

Closed-loop runs take 7 to 10 s, with at most 0.2% CPU steal. The first two columns have two runs each and the others one; they did not alternate.

| | PostgreSQL | TallyDB | TallyDB | TallyDB |
|---|--:|--:|--:|--:|
| Ledger rows | 50 million | 50 million | 200 million | 500 million |
| Data, GB | 11.6 | 4.6 | 18.5 | 45.8 |
| Memory, MiB | 530 | 530 | 870 | 2,180 |
| Connections | 32 and 64 | 256 | 512 | 512 |
| Commits/s | 5,600 to 6,200 | 61,500 to 65,400 | 64,500 | 59,400 |
| p99, ms | 39 to 176 | 8 to 9 | 15 | 16 |
| Disk reads per commit | 3.9 | 0.8 | 1.06 | 1.15 |
| Commits/s on 8 cores (three alternating runs, 2 to 9% steal, `sql_thread_count=6`) | 4,300 to 4,700 | 19,600 to 24,200 | | |

| Open loop, one run each | Data and memory | p99, ms | Per commit |
|---|---|---|---|
| 9 minutes at 40,000/s from 1,024 connections | 45.8 GB in 2,180 MiB | 17.7; by half minute 13 to 23, rising toward the end | 5.0 kB read, 1.4 kB written |
| 30 minutes at 10,000/s on 8 cores | 12 GB in 600 MiB | 33, not rising | 1.35 reads, 2.0 kB written |

The load leaves all rows in the last level, so these runs probably have fewer compactions than a steady state. The disk serves about 100,000 random reads
a second. [Capacity](../../docs/capacity.md) extrapolates to 2 TB.

```sh
make build-tests  # Builds the loader.
alias measure='sudo tools/benchmark/run.py large_data --directory /var/tmp/large'
measure --rows 500000000 --memory-mb 2180 --connections 1024 --rate 40000 --seconds 540 --runs 1
measure --rows 200000000 --memory-mb 870 --connections 512 --seconds 8 --runs 1
measure --rows 50000000 --memory-mb 530 --connections 32 64 --seconds 7 --runs 1 --postgresql "$POSTGRESQL_BIN"
```

## Retention

`tools/benchmark/run.py retention --directory DIR STEP`, after `make build-tests`; single runs unless a row says otherwise. A is four nodes on 32 cores with
`memory_budget_mb=4000`, beside 40,000 transfers/s from 3,000 connections. B is one node on 8 cores beside 10,000/s (`--nodes 1 --rate 10000 --connections 1000`).

| Step | Setup | Result |
|---|---|---|
| `partitions` | A | Closed loop, three alternating runs: 112,600 to 113,800 commits/s with 365 [partitions](../../docs/partitioning.md), and 114,100 to 118,500 without |
| `rotation` | A | A partition is created and dropped every 3 s beside 100 prepares: the slowest commit took 29 ms, against 13 ms without. With 4 to 9% CPU steal, 169 against 110 ms |
| `rotation` | B | Every 20 s for 8 minutes: the table files stay between 156 and 182 MB. The slowest commit took 120 ms, with 1.4% steal |
| `drop` | A | The files of a 1.7 GB table are unlinked after 0.5 s; the slowest commit took 29 ms. The last 2 GiB of any deletion are freed in small steps |
| `delete` | A | 2,000 rows a statement, one secondary index: 97,000 rows/s from one connection (p99 of the transfers 14 ms), 342,000 from eight (39 ms) |
| `outbox` | B | A job queue, steady for 50 s: 6,800 to 7,600 jobs/s with one priority, 5,300 to 6,100 with ten, 7,200 to 7,700 with a million |
| `prepares` | B | 15,000 open SERIALIZABLE prepares: 268 to 297 µs of CPU per commit, against 294 to 301 µs with none; two runs each |
| `outcomes` | B | 50 million outcomes: `=`, `IN`, a prefix or a join takes 0.2 to 0.3 ms, and 35,000 expire in a second |

## Seeding

Four 4-core machines hold 15.7 GB each, in 2,000 MiB of memory (`memory_budget_mb=1000`). A software tunnel with a round trip of 2 ms
connects them, and its speed varies between runs. One node is erased and [joins again](../../docs/repair.md#seeding), so the donor is in every quorum. A fifth machine runs
`tallydb bench --workload transfer_pipelined --accounts 2000000 --connections 256 --rate 5000`.

| Limit on every node | Idle group (MB/s) | Under load (MB/s) | p99 with the receiver stopped (ms) | p99 during the seed (ms) |
|---|---|---|---|---|
| None | 165 | 50 | 20 to 33 | 20 to 48 |
| 500 Mbit/s | 62 | | | |
| Disk of 125 MiB/s | 126 | | | |
| Both | | 44 | 22 to 43 | 24 to 46 |

Each rate is one run, and each p99 the range of three alternating runs of 15 s. With four healthy voters, the p99 was 14 ms without limits and 19 ms with both.

## Restore points

Four runs of `tools/benchmark/run.py fleet_restore_point` on 60 groups (240 nodes on ten 8-core machines), under `mix` at 12,000 to 31,000 commits/s in
total. All 96 [points](../../docs/fleet.md#payments-across-groups) were valid, and a command took 0.5 s.

| Latency, ms | p99 during a command | Between commands | Maximum during a command | Between commands |
|---|--:|--:|--:|--:|
| `COMMIT PREPARED` | 37 to 43 | 29 to 32 | 90 to 157 | 111 to 151 |
| Other commits | 32 to 36 | 29 to 32 | 92 to 138 | 113 to 166 |

## Cost of features

| Feature | Cost | Method |
|---|---|---|
| Client TLS | About 40 µs of server CPU per transfer of five round trips, or 1.6 cores at 40,000 commits/s; 20 kB per connection; 0.5 ms per login | [Journal](../decisions/socket-io.md#gnutls-instead-of-openssl) |
| [Statistics and the audit log](../../docs/diagnosis.md) | 1 to 2% of a node's CPU time | [Journal](../decisions/diagnosis.md#cost) |
| [Log archive](../../docs/backup.md#archiving-the-log) | 38% of the size of the log of `mix` | [Journal](../decisions/backup.md#compression) |

## Not measured with release 0.2.0

The journal has figures of release 0.1.0 for these subjects:

- [MySQL, a 15-minute run, switchovers, restarts with large data, single statements and TLS between nodes](performance-0.1.0.md)
- [Commits during a backup, and overload](load-limits-0.1.0.md)
- [Slow links and slow disks on separate machines](separate-machines-0.1.0.md)
- [240 nodes on one machine, and a fleet of 1,000 nodes](fleet-0.1.0.md)
