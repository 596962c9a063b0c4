# Measuring release 0.2.0 on shared hosts

## Problem

Two of three virtual machines lost 10 to 60% of their CPU time to their hosts, in phases of tens of seconds or longer. Alternating
whole series of 100 s does not cancel that. Every ledger check passed in all three.

| Option | Result |
|---|---|
| Fixed series that record the steal | First machine: no run under load was usable |
| A probe of 4 s before the series | The second machine passed it, and then had over 10% steal in two thirds of the runs |
| Also run all cases in turn, until each has three runs with at most 1% steal | Chosen: [docs/performance.md](../docs/performance.md), commit `66ec2cf`. The choice ignores the results |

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
