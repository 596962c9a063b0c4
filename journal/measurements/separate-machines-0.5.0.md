# Where the time goes on separate machines

## Questions

On one machine, four nodes and the client share cores and a disk, and the round trip is under 0.1 ms. These need a machine for each node:

1. With a round trip of 2 ms, `ledger_function` at 40,000/s has a median of 14 ms and a limit of about 5 ms. Where is the rest? One group answers this.
2. Why does a new primary stay below that rate after a power loss, and why does a seed beside the load reach only 55 MB/s? One group again.
3. With the customer's 60 groups, how far are the slowest groups from the median one, and why?

## Setup

AMD EPYC virtual machines on shared hosts, with a round trip of 1 to 4 ms. A primary and a client have 8 cores each. Both executables are of `make release`: 6fb52cb3 (0.4.0) and 75e1a58b.
The client is that of 0.4.0, with `--threads 6`, 3,000 TLS connections and 2,000,000 accounts. The log is limited to 400 MB, and each volume is ext4 on a loop device.

| | The customer | These runs |
|---|---|---|
| Groups, connections, rate | 60, 3,000 and 40,000/s each | The same; 2,400,000 transfers/s in all |
| Workload | `mix` | `ledger_function`, because this network carries only 16,000/s of five round trips |
| Data in a group | 2 TB | About 1 GB, all in memory. [large-ledger.md](large-ledger.md) covers data that exceeds it |
| Replicas | Like the primary | 4 cores in the run of 60 groups, otherwise 8 |
| Network | A network card | A tunnel, whose thread takes 0.7 of a primary's cores |
| Cores | Its own | Shared: the mean CPU steal was 8 to 10% |

## Sixty groups

Each group alternated between the releases in three pairs of 20 s; half of the groups began with each. The ledger was checked on all four nodes after each of the 359 runs, which had 338 million commits.
One run of 0.4.0 had not ended when the machines were returned. Primaries handed over twice with 0.4.0 and four times with 75e1a58b, each time for "a sync and a round trip" of 143 to 223 ms.

**The limit is 5 ms:** a round trip to the primary (2 ms), one to the replicas (2 ms), and a replica's two syncs (0.9 ms on a quiet machine). The statement takes 0.1 ms.

| Latency of a run, ms | 0.4.0: p50 | p99 | 75e1a58b: p50 | p99 |
|---|--:|--:|--:|--:|
| The fastest run | 7.9 | 15 | 8.6 | 15 |
| Half of the runs are within | 16.3 | 95 | 15.2 | 95 |
| 90% are within | 668 | 2,294 | 391 | 1,475 |
| The slowest run | 7,438 | 11,469 | 5,440 | 8,323 |
| Runs within the targets of 10 and 20 ms | 13 of 179 | 6 | 15 of 180 | 11 |

**The changes made no measurable difference at this rate.** The p99 was lower in 33 of the 60 groups, and the median in 30.

Mean use of a machine in the fastest 90% of the runs, in cores:

| | Primary, 0.4.0 | 75e1a58b | Replica, 0.4.0 | 75e1a58b | Client |
|---|--:|--:|--:|--:|--:|
| Computing: statements, or the client's threads | 2.39 | 2.62 | 0.01 | 0.01 | 1.2 |
| Computing: commit stages, transport and others | 0.43 | 0.44 | 0.33 | 0.32 | |
| Computing: flushes and compactions | 0.23 | 0.17 | 0.23 | 0.17 | |
| Sending: the tunnel | 0.67, for 36 MB/s | 0.69 | 0.10 | 0.10 | 0.59 |
| Idle | 3.2 of 8 | 3.1 | 2.8 of 4 | 2.9 | 4.9 of 8 |
| Waiting for the host (steal) | 0.69 | 0.67 | 0.36 | 0.32 | 0.8 |
| Threads that wait for a core: event loops; all others | 0.24; 0.32 | 0.69; 0.37 | 0; 0.11 | 0; 0.09 | 0.03 |
| The disk is busy, and writes | 47%, 46 MB/s | 47%, 39 MB/s | 34%, 45 MB/s | 33%, 39 MB/s | |
| Mean ms of the log sync; the end marker; a commit group | 1.4; 1.1; 10.6 | 1.4; 1.0; 10.9 | 1.1; 0.8 | 1.1; 0.8 | |

**The last ones were last because of their hosts.** In each of the 36 slowest runs, the primary or the client had 24% steal or more. By the highest steal among the primary, the client and the second-best replica:

| Steal | Runs of 0.4.0 | Median p50, p99 ms | Runs of 75e1a58b | Median p50, p99 ms |
|---|--:|--:|--:|--:|
| Under 3% | 5 | 8.9, 17.9 | 5 | 9.5, 16.5 |
| 3 to 10% | 50 | 11.2, 34 | 60 | 11.2, 30 |
| 10 to 20% | 64 | 15.7, 80 | 53 | 15.2, 104 |
| More | 60 | 75, 1,139 | 62 | 78, 860 |

So both releases meet the targets in the median run with under 3% steal, but not in every one: the worst had 10.4 and 21 ms with 0.4.0, and 12.7 and 41 ms with 75e1a58b.
A primary hands over for a slow disk or link, but not for a host that merely keeps it below the offered rate.

## One commit, from arrival to reply

These traces preceded the changes. The commit "Trace the stages of a commit, and switch scheduling variants at run time" has the instrumentation. Each cell is the p50 and the p99, in ms.

| Step | A group with 1 to 6% steal | The median of ten groups with up to 37% | What it waits for |
|---|--:|--:|---|
| The client sends | 0.3, 1.1 | 0.4, 55 | Its timer of 1 ms, or a free connection |
| The request waits in its event loop | 0.3, 7.3 | 0.6, 22 | A loop that has lost its core |
| The function runs | 0.0, 0.2 | 0.0, 0.3 | |
| The commit group is open; a commit waits half as long | 3.0, 3.7 | 3.0, 4.4 | The group delay |
| The engine prepare, with its wakeup | 0.3, 2.6 | 0.3, 3.5 | |
| Until the decision | 4.3, 9.7 | 5.9, 24 | The round trip, and the second-fastest replica |
| Of which, inside a replica | 1.2, 6.5 | 1.2, 13 | Two syncs |
| The engine commit | 0.5, 2.2 | 0.5, 3.4 | |
| The reply waits in its loop | 0.3, 3.1 | 0.4, 4.8 | |
| **Inside the primary** | **8.1, 17.5** | **11.1, 38** | |
| **At the client** | **11.6, 22.5** | **19.4, 135** | The difference is the network, whose thread is 60 to 70% busy at both ends |

## What stands in the way

- **The server's own share is about 3 ms:** half of the group delay, the prepare, the engine commit and two waits in a loop. A shorter delay costs CPU time, and [made the result worse](../decisions/threads-and-cores.md).
- **The network takes 3 ms instead of 2, twice,** or more when its thread loses its core.
- **The tail is CPU steal.** A replica with under 2.5% of it had a p99 of 2 to 6 ms for its two syncs, and one with 10% or more had 21 to 54 ms.
- **Threads wait beside idle cores,** because these guests' kernel packs them: it is started with `sched_vcpu_pack=15`. We infer that option's effect from its name and from samples of the run queues, and did not run without it.

## Power loss of the primary

Eight groups of 8-core machines with `memory_budget_mb=16000` each lost their primary three times with each release, alternately, at 40,000/s. The ledger was checked on the other three nodes after each run.
The row cache can take 4 GB, but the accounts fill only a part of it. The steal of the new primary or the client was 0.5 to 39%, with medians of 8 and 9%.

| Median (range) of 24 runs | 0.4.0 | 75e1a58b |
|---|--:|--:|
| Time without a commit, ms | 843 (758 to 1,096) | 860 (713 to 1,135) |
| Commits/s in the first whole second after it | 56,300 (23,700 to 70,400) | 52,700 (11,600 to 70,900) |
| Runs with a p99 under 100 ms before the fault | 20 | 19 |
| Of those, at the offered rate in that first second | 18 | 17 |
| Of those, with the earlier p99 within 3 s; 6 s; not within the run | 8; 13; 2 | 10; 15; 2 |

"The earlier p99" is at most twice that before the fault, or 50 ms, and the seconds count from the one in which commits resumed. **The releases do not differ measurably, and the target of 3 s is met in about half of the runs.**

The election came 0.5 to 0.6 s after the fault was requested, of which 0.4 s is the silence timeout. The remaining 0.3 s, until the client has found the primary and logged in, were not traced.
The backlog is then about 45,000 transfers, and shrinks at the capacity minus 40,000/s: in 2 s on a good host, and never on one with 30% steal.
So cold caches are not the limit that we had guessed. The earlier run with 18,000 to 34,000/s resembles those in which the new primary had a slower host than the old one. What stands in the way is the spare capacity of 8 cores.

A first attempt gave one run for each group, because the harness had copied `group.pem` without a sync and the former primaries could not restart.

## Seeds

In the same groups, a replica's engine of 1 to 2 GB was erased three times with each release, alternately, beside 40,000/s. The rate is that of the copy, for at most 18 s.
The limit is the link: one TCP stream between two idle replicas of a group carried 159 to 237 MB/s. A disk of an earlier group wrote 445 MB/s. The replicas' highest steal was 1 to 48%, with medians of 12 and 10%.

| Median (range) of 24 runs | 0.4.0 | 75e1a58b |
|---|--:|--:|
| MB/s | 112 (28 to 205) | **155 (94 to 218)** |
| Share of the group's link | 59% (16 to 129) | **84% (54 to 117)** |
| Runs at 80% or more | 8 | 14 |
| The commits' p99 during the copy, relative to before it | 1.2 | 1.4 |
| Runs in which it at most doubled | 19 | 16 |

The median run meets both targets, but not every run. The p99 of these hosts also changes without a seed: its ratio ranged from 0.03 to 9. At 155 MB/s, 2 TB take 3.6 hours.
These runs did not count their commits; a ledger check of all four nodes followed the last one. Of the changes, only [the request window](../decisions/seeding.md#the-window-on-loaded-machines) is meant to affect the copy.
