# Measuring release 0.2.0 on shared hosts

## Problem

Two of three virtual machines lost 10 to 60% of their CPU time to their hosts, in phases of tens of seconds or longer. Alternating
whole series of 100 s does not cancel that. Every ledger check passed in all three.

| Option | Result |
|---|---|
| Fixed series that record the steal | First machine: no run under load was usable |
| A probe of 4 s before the series | The second machine passed it, and then had over 10% steal in two thirds of the runs |
| Also run all cases in turn, until each has three runs with at most 1% steal | Chosen: [the runs of `66ec2cf`](#the-runs-of-66ec2cf). The choice ignores the results |

## Against release 0.1.0

Second machine, `fe199cd` alternating with `e1f8a77`, each with its own client; `cpu_budget.py --warmup 1 --duration 5`. The steal
in percent is in parentheses. Release 0.2.0 uses `escrow` unless stated.

| Case | 0.1.0 | 0.2.0 |
|---|---|---|
| `mix`, TLS, 20,000/s, p99 ms; 0.2.0 with `exclusive` | 6.6 (0), 59 (26), 24 (1.3) | 2,621 (25), 6.0 (0), 3,359 (29) |
| 40,000/s | 89 (4.6), 1,548 (30), 332 (21) | 340 (25), 132 (4.2), 1,155 (27) |
| 40,000/s, `exclusive` | | 6.7 (0.1), 754 (0.1), 3,588 (20) |
| 50,000/s | 60 (0.1), 1,843 (25), 1,786 (25) | 1,106 (23), 2,621 (35), 1,802 (25) |
| 60,000/s | 160 (0), 3,277 (33), 2,114 (19) | 1,761 (19), 3,555 (36), 2,441 (25) |
| 70,000/s, plaintext | 1,466 (27), 2,720 (30), 1,114 (20) | 14.8 (0.1), 2,753 (27), 2,327 (25) |
| `mix`, TLS, closed loop, commits/s | 61,478 (0.9), 33,183 (29), 72,138 (0.1) | 75,899 (0.1), 78,562 (0.1), 43,746 (19) |
| Its primary, µs per commit | 266, 335, 228 | 198, 204, 292 |
| Its client, µs per commit | 130, 185, 111 | 93, 100, 139 |
| `transfer_uniform`, plaintext, commits/s | 60,080 (20), 62,583 (24), 86,546 (11) | 119,658 (0), 106,213 (0), 65,203 (19) |
| `transfer_pipelined`, plaintext, commits/s | 102,865 (25), 93,065 (22), 105,632 (22) | 167,529 (0), 181,039 (0), 99,085 (20) |

- The steal sample omits a run's first two seconds, which may explain the 754 ms.
- Only the closed loop of `mix` has runs without steal on both sides.
- `transfer_pipelined` is below [0.1.0's 210,191/s](performance-0.1.0.md), which had an empty ledger and another machine. Under
  similar steal the two releases are about equal, so a regression is neither shown nor excluded.
- The goals were 80,000/s for the main number, 160,000/s for `transfer_uniform` and 320,000/s for `transfer_pipelined`. None is reached.

## Escrow, on the first machine

Commit `6309759`, 1,000,000 accounts, three runs, about 20 to 25% steal on average. `mix` over TLS from 3,000 connections passed its
ledger check through a kill of the primary in both locking modes, and 1,000 open prepares survived a further failover. Those `mix` runs gave
2,351 to 7,066 commits/s under `exclusive` and 20,984 to 32,962 under `escrow`. My guess is that a descheduled lock holder stalls the
whole queue; I did not repeat them without steal. `transfer_two_phase_hot` gave 10,271 to 25,344/s, against PostgreSQL 18's 835 to 1,093.

## The runs of `66ec2cf`

One 32-core virtual machine, 10,000,000 accounts, 4 GB per node and 3,000 TLS connections.

### Closed loop

Commits/s: the median and range of three alternating runs.

| Workload | [Locking mode](../docs/busy-rows.md) | TallyDB | Its p99, ms | PostgreSQL 18.6 | Ratio |
|---|---|--:|--:|--:|--:|
| `ledger_function` | `exclusive` | 98,558 (96,162 to 108,590) | 123 to 186 | 5,517 (5,490 to 6,192) | 18 |
| `ledger_function --merchants 1` | `exclusive` | 15,640 (15,342 to 15,918) | 289 to 295 | Not measured | |
| `transfer` | `exclusive` | 61,948 (60,715 to 64,866) | 545 to 586 | 5,143 (4,820 to 5,740) | 12 |
| `transfer` | `escrow` | 79,484 (72,988 to 85,453) | 65 to 68 | The same | 15 |

PostgreSQL's `transfer` rate was still rising after its checkpoint. After a longer warm-up, in [another series](performance-0.1.0.md#closed-loop),
it reached 6,585/s; the ratios to that are 9 and 12. Its `ledger_function` rate may be understated likewise.

### Open loop

Latency counts from each transfer's scheduled start. Each value is one run, in the order of the runs.

| Workload | Locking mode | Offered/s | p99 ms |
|---|---|--:|--:|
| `mix` | `escrow` | 40,000 | 14.7, 27.0, 18.2 |
| `mix` | `escrow` | 50,000 | 15.1, 14.7, 34.3 |
| `mix` | `escrow` | 60,000 | 66.6, 34.0, 55.0 |
| `mix` | `exclusive` | 40,000 | 93.2, 16.2, 8.9 |
| `ledger_function` | `exclusive` | 70,000 | 21.5, 17.5, 16.3 |

### CPU time

Two closed-loop runs of `mix` under `escrow`, on a second machine of the same type:

| Commits/s | Primary, µs per commit | Each replica | Client |
|--:|--:|--:|--:|
| 75,899 and 78,562 | 198 and 204 | 20 and 9 | 93 and 100 |

```sh
tools/benchmark/run.py cpu_budget --directory /var/tmp/budget --warmup 1 --duration 5 mix:0:require
```

### Method

| Subject | Choice |
|---|---|
| Run length | 4 s after 1 s of warm-up. All cases ran in turn on the same servers, with a growing ledger. Such short runs do not show the cost of sustained compaction |
| Checks | After the last run, the balances and the number of ledger rows were checked on all four nodes of both servers |
| PostgreSQL | No TLS; 64 connections for `transfer` and 32 for `ledger_function`; huge pages and a fill factor of 90. It waits for one replica's sync instead of two |
| CPU steal | A run above 1% was repeated, whatever its result; those in the tables had at most 0.4%. Three were replaced: `ledger_function` at 72,294/s, and `mix` at 40,000/s with a p99 of 150 and 29 ms. At 20 to 30% steal, rates fall by about half |

Each case is one `tallydb bench` command. The second command starts both servers and alternates between them.

```sh
tallydb bench --workload mix --row-locking escrow --rate 50000 --accounts 10000000 --connections 3000 --sslmode require --warmup 1 --duration 4
tools/benchmark/run.py ledger_variants --directory /var/tmp/ledger --warmup 1 --duration 4 \
    TallyDB:tallydb:build/tallydb:3000:tls_mode=optional PostgreSQL:postgresql:POSTGRESQL_BIN:32 --cases original original:1
```
