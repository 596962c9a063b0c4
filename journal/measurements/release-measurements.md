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

| Workload | [Locking mode](../../docs/busy-rows.md) | TallyDB | Its p99, ms | PostgreSQL 18.6 | Ratio |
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

## The runs of `45474b0`

One 32-core AMD EPYC virtual machine (family 25). `run.py main_number --warmup 1 --duration 5` ran in three rounds of `45474b0`, `fe199cd` (release 0.1.0),
`0e4d402` (the first complete build) and `45474b0` with `--partition-cores`, each with its own client. No run was repeated or omitted, and every ledger
check passed. The steal in percent is in parentheses. `45474b0` had more of it than the others in the first two rounds, so the third compares best.

### Offered rates

A cell has the offered thousands of `mix` transfers per second, and the p99 in ms. Its last rate is the round's result.

| Build, variant | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `45474b0`, TLS | 60: 22.7 (0.3); 50: 23.9 (1.8); 40: 24.4 (5.9); 30: 9.9 (1.7) | 50: 16.1 (1.6) | 60: 18.9 (0.1) |
| Plaintext | 70: 33.5 (2.7); 60: 39.7 (0.9); 50: 22.8 (0.4); 40: 12.0 (2.0) | 70: 289 (3.9); 60: 33.0 (0.8); 50: 9.7 (0.3) | 70: 29.8 (0.1); 60: 17.2 (0.1) |
| TLS, `exclusive` | 40: 881 (9.3); 30: 15.4 (1.9) | 60: 1,360 (0.4); 50: 905 (0.8); 40: 10.7 (0.2) | 60: 778 (0.1); 50: 204 (0.2); 40: 11.0 (0.1) |
| TLS, separate cores | 70: 21.2 (0.6); 60: 22.1 (0.8); 50: 11.5 (0.7) | 70: 53.2 (4.1); 60: 34.8 (2.5); 50: 13.1 (2.2) | 70: 19.8 (0.3) |
| `fe199cd`, TLS | 50: 90.6 (1.8); 40: 51.5 (0.7); 30: 17.2 (0.3) | 60: 447 (0.1); 50: 178 (0.1); 40: 31.7 (0.1); 30: 9.0 (0.1) | 50: 107 (0.1); 40: 12.9 (0) |
| Plaintext | 80: 51.7 (0.2); 70: 27.6 (0.1); 60: 25.2 (0.2); 50: 14.1 (0.3) | 90: 98.3 (0.1); 80: 171 (0.5); 70: 35.8 (0.1); 60: 16.5 (0.1) | 90: 90.6 (0); 80: 56.1 (0); 70: 367 (0.2); 60: 75.8 (0.1); 50: 9.6 (0.1) |
| `0e4d402`, TLS | 50: 565 (1.2); 40: 74.8 (0.1); 30: 15.9 (0.1) | 50: 195 (1.3); 40: 176 (0.4); 30: 18.2 (0.2) | 50: 346 (0.2); 40: 158 (0.1); 30: 21.8 (0.3); 20: 7.7 (0.1) |

### Highest rates

A cell has the closed loop's commits/s, and then the primary's and the client's µs per commit.

| Workload | Build | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| `mix`, TLS | `45474b0` | 71,441; 221, 136 (0.5) | 59,367; 243, 144 (3.0) | 73,680; 215, 130 (0.3) |
| | Separate cores | 81,680; 212, 122 (0.3) | 76,245; 225, 129 (2.5) | 81,444; 211, 121 (0.4) |
| | `exclusive` | 51,627; 268, 140 (6.1) | 72,517; 232, 131 (0.3) | 67,463; 241, 139 (0.3) |
| | `fe199cd` | 58,149; 285, 138 (0.3) | 64,754; 260, 124 (0.1) | 60,726; 276, 132 (0.1) |
| | `0e4d402` | 55,159; 293, 144 (0.5) | 55,204; 296, 144 (0.4) | 57,488; 281, 136 (0.1) |
| `mix`, plaintext | `45474b0` | 76,787; 200, 119 (3.1) | 82,023; 187, 112 (2.1) | 80,630; 191, 110 (0.1) |
| | `fe199cd` | 88,078; 172, 84 (0.4) | 97,425; 169, 81 (0.1) | 96,120; 167, 78 (0) |
| `transfer_uniform` | `45474b0` | 87,166; 178, 88 (3.1) | 88,687; 172, 88 (3.9) | 101,315; 154, 84 (0.4) |
| | `fe199cd` | 101,324; 157, 76 (1.1) | 106,458; 151, 73 (0.1) | 108,460; 149, 72 (0.1) |
| | `0e4d402` | 103,469; 155, 76 (0.6) | 99,997; 160, 78 (0.7) | 105,170; 151, 73 (0.2) |
| `transfer_pipelined` | `45474b0` | 176,099; 85, 20 (0.8) | 159,762; 88, 20 (3.4) | 180,167; 83, 20 (0.4) |
| | `fe199cd` | 180,266; 84, 19 (0.2) | 178,910; 87, 19 (0.2) | 187,429; 83, 18 (0.1) |
| | `0e4d402` | 169,432; 85, 20 (1.1) | 174,740; 82, 19 (0.4) | 175,675; 82, 20 (0.1) |

These followed on the same machine:

| Case | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Primary killed: ms without a commit; slowest transfer; recovery | 167; 517; 900 (0.1) | 195; 557; 900 (0.1) | 189; 550; 900 (0) |
| Primary paused | 508; 899; 1,600 (0) | 504; 881; 1,600 (0) | 561; 932; 1,700 (0.1) |
| `ledger_function`, TLS: commits/s; p99 ms | 97,653; 171 (0.5) | 100,123; 180 (0.8) | 84,680; 181 (0.6) |
| pgbench `transfer`, TLS, `45474b0` | 62,462; 78 (0.1) | 60,168; 83 (0.2) | 61,246; 79 (0.2) |
| The same, `fe199cd`, alternating | 64,555; 261 (0) | 63,743; 238 (0.1) | 65,140; 184 (0) |

- No throughput goal is reached: 80,000/s over TLS, 100,000 without, 50,000 under `exclusive`, 160,000 for `transfer_uniform`, 320,000 for `transfer_pipelined`.
- The goals for the time without a commit (0.25 and 0.6 s) are reached. That for the recovery (1.5 s) is reached only after a kill.
- Over TLS, the median closed-loop rate is 18% above 0.1.0's, with 20% less CPU time in the primary. Stock pgbench does not confirm the higher rate: it is 5% slower, with a third of the p99.
- **Plaintext `mix` is 16% slower than in 0.1.0,** also in the round without steal. The primary takes 13% more CPU time per commit and the client 38% more. The cause is not known.

### Two series with too much steal

Each ran on another machine of that type, and passed its ledger checks. The first looked for a regression from [the prefetching and polling](../decisions/cache-misses.md) and
the changes beside them, with `run.py cpu_budget --warmup 1 --duration 6`. At equal steal it shows neither a loss nor a gain.

| Case | `40326b8` | `3c9d161` |
|---|---|---|
| `transfer_pipelined`, commits/s | 67,269 (31), 85,228 (21), 94,578 (16) | 82,111 (25), 102,805 (16), 67,907 (35) |
| `mix`, TLS, commits/s | 41,949 (11), 32,766 (21), 38,198 (14) | 27,139 (25), 40,081 (12), 37,398 (13) |
| The same at 60,000/s, p99 ms | 3,572 (37), 2,441 (21), 1,368 (11) | 3,195 (25), 54 (0.2), 3,392 (26) |

The second ran both clients against both servers, to attribute the plaintext loss. The new server is slower with either client, which points to the server,
but it also had more steal.

| Closed loop, commits/s | Client | Server `45474b0` | Server `fe199cd` |
|---|---|---|---|
| `mix`, plaintext | `45474b0` | 32,332 (30), 32,545 (33), 35,954 (27) | 44,551 (28), 36,848 (29), 48,716 (25) |
| | `fe199cd` | 42,565 (28), 34,317 (30), 36,888 (33) | 43,944 (27), 46,048 (28), 48,163 (24) |
| `mix`, TLS | `45474b0` | 30,829 (33), 26,617 (31), 30,502 (33) | 27,201 (34), 25,040 (34), 40,688 (24) |
| | `fe199cd` | 28,722 (30), 32,631 (29), 26,478 (32) | 34,348 (25), 28,953 (34), 36,997 (23) |
| `transfer`, TLS, `escrow` | `45474b0` | 47,177 (29), 46,858 (30), 42,303 (33) | |
| `transfer`, TLS, `exclusive` | `45474b0` | 19,259 (25), 21,776 (22), 22,704 (24) | |
