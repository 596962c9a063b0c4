# The benchmark's client

## Problem

`tallydb bench` shares 32 cores with four nodes, so its CPU comes out of the measured rate. It also measures failover with
3,000 connections, and is the load of the fault tests, so it must reconnect quickly and know each transfer's outcome.

## libpq or an own client

libpq derives the SCRAM key for every connection. At 4,096 iterations, a connection cost 8.1 ms of client CPU (libpq 15,
mean of 50), and pgbench 18 needed 6.6 to 7.9 s on 8 threads to open 3,000. That is more than three times the failover target.
The own client (about 500 lines, on the server's socket and SCRAM code) derives the key once per thread. Since then, the
generated administrator password has a verifier with one iteration, and pgbench opens 3,000 connections in 0.5 s; roles with
ordinary passwords and PostgreSQL still have the cost.

CPU per `transfer`, 3,000 connections, 4 client threads, one node on the same quiet 8-core machine, alternating 8 s runs:

| Client | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| `tallydb bench` | 69 µs at 38,100/s | 64 µs at 42,700/s | 59 µs at 45,100/s |
| pgbench 15, after its connections are open | 94 µs at 39,300/s | 87 µs at 42,800/s | 88 µs at 41,900/s |

On the shared 32-core machine, three quarters of the client's time was in the kernel (45 of 59 s): five `send` and five `recv`
calls per transfer, and the loopback delivery inside `send`. User code has little left to gain.

## Finding the primary

Each connection could try the hosts in turn, as libpq does. That was not built: 3,000 connections that poll four nodes load the
nodes during their election, and each waits for its own timeout if the old primary is paused. One monitor polls each node
every 20 ms instead, and the workers interrupt their connections when it names a new primary. The fault tests' Python clients
deliberately do the opposite, and stay with a deposed primary; that is how they found its stale reads.

## Lag and the ledger check

Lag comes from a heartbeat row, not from log positions, so the figure means the same on PostgreSQL. It costs 50 commits a second.

A check of "acknowledged <= rows <= acknowledged + unknown" would pass with up to 3,000 lost commits per failover. Repeating
each unknown transfer with the same id makes the check an equality.
