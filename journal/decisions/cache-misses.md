# Cache misses and wakeups with 3,000 connections

## Problem

After [the first CPU budget](../measurements/cpu-budget.md), a commit of `mix` over TLS took about 195 µs in the SQL threads and 105 in the client, with a flat
profile. 60,000 instructions do not explain that. Microbenchmarks on a loaded 32-core AMD EPYC virtual machine (family 26) do:

| Operation | Time |
|---|--:|
| Dependent load, one line on each of 4,096; 16,384; 131,072 pages | 25; 428; 496 ns |
| The same on transparent huge pages | 10; 99; 307 ns |
| Moving a cache line between two cores | 43 to 268 ns |
| One `send` and one `recv` on loopback, in one thread | 5.6 µs (about 13 between two cores) |
| A round trip through two pipes, on one core; between idle cores (8-core machine) | 8; 81 to 99 µs |

A connection runs one transaction every 37 ms, so its session, TLS state and sockets start cold. Functions that only touch an object
first, such as `ClearInterrupt` and `gnutls_record_recv`, led the profile. With 100 connections instead of 3,000, an 8-core machine needed
157 to 186 µs instead of 199 to 256.

## Method

The speed of these machines drifts by 20% within a minute, which hides a gain of 5% in alternating runs. An experimental build therefore switched
each change on and off every 150 ms, in server and client at once, and summed the threads' CPU time and sends for each setting. Differences
below 3% are still noise. The load is closed-loop `mix` over TLS on four nodes, with about 200 connections per loop and 500,000 accounts.

## Changes, each by itself

CPU µs per round trip. A is the loaded 32-core machine with four loops (25 s), and B a quiet 8-core one with three (50 s).

| Setting | Server, A; B | Client, A; B | Rate, A; B |
|---|--:|--:|--:|
| **All three changes** | 22.2; 23.9 | 17.2; 18.4 | 100%; 100% |
| Without `PrefetchList` | 25.0; 26.8 | 18.6; 19.7 | 86%; 90% |
| With it, but without the GnuTLS session in it | 22.5; 24.7 | 17.2; 18.5 | 97%; 96% |
| Eight new transactions per poll instead of one | 24.2; 25.6 | 18.3; 18.7 | 92%; 95% |
| Client threads that sleep at once instead of polling for 100 µs | 23.5; 24.9 | 16.6; 17.5 | 91%; 96% |
| None of the three | 28.3; 28.3 | 19.1; 18.9 | 75%; 88% |

The polling is the client's gain: a quarter to a third of the total. With stock pgbench (`transfer` over TLS, 750 connections, machine B), four
alternating runs gave 15,283, 16,570, 16,182 and 15,268/s before and 17,213, 14,842, 18,123 and 18,066/s after; the slow run had 3% steal.
That comparison includes the other changes of the same period, such as smaller row cache entries.

An earlier attempt at prefetching gained nothing. This one stores all addresses in one list, so that no miss precedes another, and the method
above can resolve its gain.

## Options that lost

| Option | Result |
|---|---|
| Stages: read all ready sockets, run all statements, then send all replies | 31.2 against 31.5 µs. The guess that the instruction cache is the limit was wrong |
| Opening a transaction only after a poll without events; two commit replies per poll; prefetching all polled handlers | Each within 2.5% |
| System calls without glibc's cancellation points | Within 3% of the CPU time |
| `reno` instead of `bbr`, in two groups side by side | 128 against 130 µs per commit in the SQL threads, and 93 in both clients |

**Wrong guess: one client thread and one loop pinned to each core,** with connections assigned by `SO_INCOMING_CPU`, so that no socket moves
between cores. Each core then holds both sides' state and switches context twice per round trip. On a quiet 32-core machine (family 25),
with 3,000,000 accounts, before the changes above; single runs of 4 s:

| Placement | `mix`, closed loop | SQL, client µs | `mix`, exclusive | `transfer_pipelined` |
|---|--:|--:|--:|--:|
| 16 loops and 8 client threads, unpinned | 70,499 | 193, 110 | 58,720 | 212,224 |
| The same with one new transaction per poll | 75,943 | 179, 102 | 62,536 | 216,055 |
| 32 pinned pairs | 73,493 | 196, 138 | 56,618 | 183,327 |
| The same under `SCHED_BATCH`, with one new transaction per poll | 83,336 | 166, 84 | 17,427 | 179,486 |

**More threads** did not help either. On a slower host of that type, with 10,000,000 accounts, 16, 20 and 32 loops all gave 60,000 to 70,000/s in their
last closed-loop run, and 16 client threads usually gave less than 10. Threads that are not saturated sleep more often, and each wakeup costs both sides.

## The latency tail

p99 in ms at 12,000/s on machine B, in three rounds of 18 s with small memtables. The host's drift exceeds every difference, so nothing was adopted.

| Variant | p99 |
|---|---|
| Default | 23, 19, 12 |
| All nodes in one scheduling group (no `setsid`), and flushes at a lower priority | 21, 16, 29 |
| The same with 100 µs time slices for the commit threads | 28, 12, 22 |
| The same with `SCHED_IDLE` for background threads instead | 26, 12, 31 |
| Memtables that differ by 7% between nodes, to stagger flushes | 21, 11, 422 |

Data in `tmpfs` gave 23 and 18, against 30 on the disk at equal steal: most of the tail is waiting for a core, not for a sync.

## Exclusive locks when CPU is short

Under CPU steal, exclusive `mix` had fallen to 2,000 to 7,000/s through a failover. The failover is not needed: seven spinning processes on
8 cores give 4,200/s, with the whole benchmark using under two cores. The busiest merchant's lock is held while the client reads a reply and the
loop reads `COMMIT`, and until the next holder's loop runs. Each of these threads can wait for a core for a time slice, so the lock's cycle
grows from 0.2 to 2.9 ms, and the rate is 12 transfers per cycle. `SCHED_BATCH` above, which only removes preemption at a wakeup, shows the same.
A failover adds a backlog, which keeps every connection in that queue.

| Change in the server | Rate |
|---|---|
| A loop whose yield took long stops polling for a while (kept) | +11% and +13% |
| Polling the lock holder's socket without yielding | +5% and 0% |
| Time slices of 400 µs through `sched_setattr` | None |

The client's wait is out of the server's reach. Only `escrow`, a function or a pipeline takes it out of the lock's cycle.

## At full size, and the distance to the limit

32 cores (family 25), 10,000,000 accounts, single runs of 4 s just after the load. The build before these changes did not run on this host,
so **their gain at full size is not shown**. The client's CPU time includes its polling.

| Variant | Closed loop | Primary, client µs | p99 ms at 60,000; 70,000; 80,000/s | CPU steal, % |
|---|--:|--:|--:|--:|
| Default | 60,533 | 272, 141 | 43; 549; 672 | 2.7 to 3.4 |
| Default | 59,551 | 275, 142 | 65; 889; 1,475 | 2.4 to 10.9 |
| One scheduling group, short slices for the commit threads | 66,539 | 254, 139 | 37; 104; 385 | 0.8 to 2.6 |
| One scheduling group, `SCHED_IDLE` for background threads | 63,977 | 264, 145 | 50; 88; 614 | 0.9 to 1.8 |
| 18 cores for the primary, 10 for the client, 4 for the replicas | 73,207 | 235, 134 | 15.6; 20.0; 65 | 0.3 to 1.0 |

The last row (`run.py main_number --partition-cores`) is nearer to a deployment, where no replica's compaction takes an event loop's core. It also had the least steal.

At 80,000/s its SQL threads took 195 µs per commit. The kernel's work for 5.3 round trips is about 30 µs with warm caches and 70 between two
cores. In a profile of the SQL threads, the kernel has 48%, GnuTLS about 7%, engine reads 8%, and the prefetch itself 4%.
