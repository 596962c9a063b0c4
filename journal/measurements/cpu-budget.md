# CPU per transfer over TLS

## Problem

The target is 80,000 commits/s of `mix` over TLS with a p99 of 20 ms, with four nodes and the client on 32 cores. At 80% utilization
that allows 320 µs per commit. **The target is missed:** a commit takes about 400 µs. [cache-misses.md](../decisions/cache-misses.md) continues from here.

Unless a row says otherwise, the figures are from `tools/benchmark/run.py cpu_budget` on a 32-core AMD EPYC virtual machine (family 25) that ran
nothing else, with 10,000,000 accounts and 3,000 connections. Each variant ran once, so differences below about 3% mean nothing.

## Where the time goes

One profile of all five processes before the changes, on a loaded machine, without a compaction in its 6 s.

| Part | Share | What bounds it |
|---|--:|---|
| Kernel, in the SQL threads; in the client | 21%; 16% | 5.3 round trips. A server that only answers takes 13 µs for each, so about 140 µs for both sides |
| TLS libraries, on both sides | 16% | An own record layer would leave about a quarter |
| SQL, locks, protocol and allocator | 18% | Under 60,000 instructions; the rest is cache misses on connection state and shared rows |
| Engine reads | 8% | Filters and the memtable search of the absent ledger key remain with a warm row cache |
| The client's own code | 6% | |
| Memtable writes and flushes, four nodes | 6% | |
| Replication, log and engine prepare, four nodes | 8% | Mostly per group, not per transfer |

Compactions add 10 to 45 µs for the four nodes, depending on the phase of the run.

## Changes, each by itself

| Change | Gain | Measured how |
|---|---|---|
| GnuTLS | 22 µs in the server; half of the TLS share on both sides | [socket-io.md](../decisions/socket-io.md#gnutls-instead-of-openssl) |
| One timer per client socket, not one per reply | At most the 4% of the client's samples that the timer tree had | Profile only |
| Loading the cold row cache | SQL threads 106 to 120 µs without, 94 to 103 with | Two single nodes side by side on a loaded machine, `transfer_pipelined`, four intervals of 6 s |
| Prefetching the memtable paths of the next 16 keys | Apply thread 11.0 to 13.6 µs without, 9.0 to 11.6 with | The same run |
| A reference to the published view for each event loop | Within the noise. Kept, because it removes a mutex that all loops took for each snapshot | Only together with the previous two |
| Inlining `Status` | 59,265 to 58,542 instructions per transfer | `session_benchmark` under callgrind, in `SendPrepared` |

The row cache loader scans between sampled misses, so it needs no knowledge of tables or of their sizes. It stops if a full cache would
prevent less than a quarter of the misses, which for a table far larger than memory happens after about 2% of the cache's size. Filling
1 GB took 12 s of one thread. Transferring the cache's keys to the replicas would also help the first seconds after a promotion; it was not built.

## Options that lost

Closed loop for 9 s just after the load, then 70,000/s for 9 s. "Huge pages" is `thp:always` in jemalloc, and the rows after it include it.

| Variant | Closed loop, commits/s | Primary, client µs | p99 ms at 70,000/s | CPU steal, % |
|---|--:|--:|--:|--:|
| Before the changes | 53,432 | 297, 146 | Overloaded | 5.6, 8.0 |
| Without the loader and the memtable prefetch | 70,112 | 230, 105 | 528 | 0.5, 0.3 |
| **All changes** | 72,810 | 232, 103 | 143 | 0.2, 0.1 |
| Huge pages | 63,491 | 242, 110 | 328 | 1.7, 1.9 |
| `busy_poll_us = 0` | 75,541 | 226, 103 | 133 | 0.3, 0.6 |
| 12 event loops | 69,747 | 206, 105 | 229 | 0.2, 0.2 |
| 11 client threads | 74,673 | 220, 111 | 90 | 0.6, 0.7 |
| A sleep of 150 µs instead of polling, so that senders wake nobody | 73,304 | 230, 106 | 268 | 2.7, 3.9 |
| `reno` instead of `bbr` | 76,064 | 222, 102 | 84 | 1.4, 0.9 |
| Compactions under `SCHED_IDLE` | 79,882 | 217, 99 | 209 | 0.3, 0.6 |
| Flushes and compactions yield every 256 keys | 75,357 | 227, 104 | 145 | 1.1, 1.4 |
| They use a quarter of a core while there is no backlog | 78,160 | 221, 101 | 100 | 0.9, 1.1 |

The first row's steal exaggerates its distance from the others. `SCHED_IDLE` and pacing look best only because they postpone work beyond
the end of a short run. Runs of 28 s at 60,000/s, after 12 s of warm-up, were meant to decide:

| Variant | p50, p99 ms | Primary, client µs | CPU steal, % |
|---|--:|--:|--:|
| Pacing | 5.2, 35 | 255, 111 | 0.0 |
| `SCHED_IDLE`, session prefetch | 5.1, 71 | 261, 115 | 0.1 |
| Pacing, session prefetch | 11.5, 348 | 253, 117 | 1.1 |
| The same with 11 client threads | 16.2, 504 | 252, 131 | 1.2 |
| Session prefetch, without the loader, memtable prefetch and view references | 15.9, 438 | 258, 117 | 3.2 |
| Session prefetch | Overloaded | 266, 127 | 11.5 |

They show the host's steal and little else. Pacing is therefore undecided and not adopted: it slows compactions on a primary that has its
own machine, where they compete with nothing.

**Wrong guess:** that prefetching a session's objects before each transaction, and a fiber's stack before it resumes, would remove the
3% of samples in functions that only touch them first. CPU time did not change (227 against 230 µs in the SQL threads), and it was dropped.

## Distance to the limit

At 70,000/s a commit takes 231 µs on the primary, 24 on each replica and 108 in the client, and the client's eight threads are nearly saturated.
About a third of that is the sockets' limit above. The SQL and transaction layers still run about a quarter more instructions than in
0.1.0, spread so evenly that no function of theirs has 2%. With `-flto`, Debian's mold fails an assertion, so that gain is unknown.
Profile-guided optimization was not tried. Nor were fewer row copies and thread handoffs in the commit path, because the profile gives all copying in the SQL and pipeline threads about 1%.
