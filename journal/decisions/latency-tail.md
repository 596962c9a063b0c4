# The latency tail at 40,000 commits/s

## Problem

On the slower kind of host, release 0.3.0 misses a p99 of 20 ms for `mix` at 40,000/s. A little CPU steal or a few spinning processes make it much worse.

## Method

Four nodes and the client on 32-core AMD EPYC virtual machines: TLS, 3,000 connections, 10,000,000 accounts. Hosts differ, so only figures of one table column compare.
A temporary switch changed the variant every 2 s in random order, and the second of those seconds counts. A p99 is the median of three or four such seconds, with the worst
in parentheses. Compactions fall into some seconds and not others, so differences under a third of a p99, or under 5% of a rate, are noise. The ledger was checked at the end of each run.

## Cause

**Threads wait for cores while others are idle.** At 40,000/s the machine uses 22 cores, yet 1.5 event loops, 0.7 commit threads and 0.9 client threads are in a run queue.
Six spinning processes raise that to 4.1, 0.9 and 3.0. A connection stays on its loop, and a loop is 70% busy, so a loop that shares its core is overloaded at once, and a sixteenth
of the transfers queue behind it. That is far more than 1%.

**A stall costs more than its duration.** The backlog drains at the capacity minus the offered rate. At 40,000 of 60,000/s, a stall of 200 ms delays the arrivals of 600 ms, which is 1% of a minute.
Steal is such a stall on one virtual CPU, and each commit group needs a chain of about eight threads on three nodes. Fewer wakeups and more capacity are the only remedies that were found.
A test on 18 shared cores paused two replicas for 0.5 s at 22,000/s, three times. The backlog then drained at about the closed-loop rate, so the server has no slower mode after a stall.
Release 0.3.0 needed 0.6 to 0.9 s, and this build 0.4 to 0.5 s; the two ran one after the other, once each, beside other load.

**Groups were too small.** With a delay of 1 ms there were 525 groups a second. Each costs eight flushes of the one disk, and wakes up to 16 loops and the threads of three replicas.

**The floor is two commits.** One transfer in 20 is a prepare and its decision, so the p99 lies among those. At 62,000/s a group spends 0.5 ms in the engine prepare, 1.0 ms in the log write,
about as much in the end marker, and 1.5 ms in the engine commit. Two such groups with their delays and seven round trips give the 14 to 18 ms of the best seconds.

## The group delay

| Fixed delay | p99 ms at 40,000/s; 3 to 5% steal | Beside six spinning processes | At 55,000/s | Closed loop, commits/s | Flushes/s at 40,000/s |
|---|--:|--:|--:|--:|--:|
| 1 ms | 30 (42) | 63 (92) | 69 (84) | 59,100 | 4,200 |
| 2 ms | 24 (25) | 29 (90) | 46 (57) | 64,700 | 3,000 |
| 3 ms; 4 ms for the closed loop | 16 (24) | | 23 (29) | 67,100 | 2,400 |

The first adaptive rule grew with the rate alone, from 1 ms at 13,000 records/s to 4 ms. On another host it took the p99 from 34 to 18 ms, and from 51 to 29 ms beside spinning processes.

**Wrong guess:** since the median did not rise in the open loop, I expected closed loops to lose nothing. Those that wait mostly for commits lost 13 to 21%:

| Closed loop, commits/s | 1 ms | By the rate alone |
|---|--:|--:|
| `mix`, 64 connections | 18,600 | 16,200 |
| 256 | 50,500 | 42,900 |
| 768 | 65,900 | 67,300 |
| 3,000 | 80,400 | 83,600 |
| `transfer_pipelined`, 256 | 54,700 | 43,200 |
| `ledger_function`, 1,000 | 90,100 | 76,100 |

So each commit now carries the time since its connection's previous one. The delay is at most a twelfth of the harmonic mean of those times, which bounds the throughput that
the group's clients can lose. The limit is 3 ms, because the p99 pays the delay twice. A pool that always reuses the same few connections looks like a closed loop, and keeps 1 ms.
With that rule, the three largest losses above became 47,300 against 44,500, 62,200 against 60,700, and 94,400 against 94,100.

## The end marker

The end marker is a pipeline stage of its own, so its sync overlaps the next batch's. A write is still acknowledged only after a marker that covers it is synced. The simulator checks the marker after each
power loss, and finds the planted `acknowledgement_precedes_the_end_marker` at its first seed.

The overlap shortens a group by 6 to 9% at a delay of 1 ms. One early run suggested that it costs 6% in the closed loop; two later ones did not (59,100 against 58,700, and 83,600 against 80,800).
Its effect on the p99 is within the noise. A slow disk, where it should gain most, was not measured.

## Polling at an interval

A busy loop can pause on a timer instead of sleeping in `epoll_wait` (`EventBatching`). Senders then wake nobody, and the loop stays on its core.

| Interval of 400 µs in | Cores of the loops, and of the client, at 40,000/s | p50 and p99 ms there; 4 to 8% steal | Beside six spinning processes | At 62,000/s |
|---|--:|--:|--:|--:|
| Neither | 11.4, 6.6 | 7.9, 18 | 8.3, 29 | 7.6, 18 |
| The server | 10.6, 6.6 | 12.3, 31 | 11.9, 39 | 10.5, 30 |
| Both | 9.6, 4.9 | 10.2, 20 | 10.0, 22 | 11.2, 22 |

In the client alone, the interval took the p99 from 36 to 25 and from 30 to 26 ms beside spinning processes, and from 23 to 17 ms at 55,000/s. That is a gain of the client, not of the server.

In the server it saves CPU time in every run, but adds 2 ms or more to the median. With a fixed group delay of 2 ms it had seemed to halve the p99; after the adaptive delay that gain remains only beside spinning processes, and only
with the client. So the server does not use it; the commit "Use the poll interval only in the benchmark's client" removed its setting.
The client's `--event-batch-interval` is off by default, because it would delay the holder of a contended lock.

## Other options

| Option | Result |
|---|---|
| Free one unused fiber stack every 20 ms, instead of 32 or more at once | Kept. Each loop had stalled for 9 to 53 ms. Not timed alone |
| Pin each loop to a core | Closed loop 70,000 against 64,700 on one host, and 81,800 against 81,100 on another. The p99 was lower in six of six comparisons, mostly within the noise. Not built: nodes that share a machine would need disjoint cores |
| Pin the client's threads too, and exclude other threads from the loops' cores | Closed loop 72,000, but a p99 of 160 ms at 55,000/s during compactions |
| Nice -10 for the loops and commit threads | No effect. Each local node is a session, and Linux's autogroups compare nice values only within one |
| `SCHED_IDLE` for flushes and compactions | The same median p99 in three runs (36, 28 and 26 against 36, 30 and 23 ms), and a lower worst second (54, 33 and 32 against 94, 65 and 68). Not built: another process could starve compaction, and an unprivileged thread cannot leave that policy |
| All nodes in the client's session, so that nice values apply among them | 30 against 36 ms beside spinning processes, in separate runs |
| Scheduler slices of 100 to 500 µs (`sched_setattr`) | 19 against 26 ms beside spinning processes in one run, 41 against 39 in another |
| No polling in the loops; polling without `sched_yield` | 48 against 29 ms; 29 against 26, beside spinning processes |
| A parallel engine commit from 200 or 300 mutations per worker | No lower p99, and 4% less in the closed loop |
| Replicas apply every 40 ms instead of 10; eight new transactions per poll | No effect |
| Fill spare segments in the background | Not built. Extending a new segment takes 1.3% of a node's time, and purged segments are recycled already |

## Result

Runs of 60 s on one host, alternating, one at each rate, with the client of release 0.3.0. The build is 5955e132 without profile guidance, and includes other work on CPU time and memtables.
Release 0.3.0 makes 67,262 commits/s in a closed loop there. Every ledger check passed.

| Offered transfers/s | 0.3.0: p99 and p99.9 ms | Steal | 5955e132: p99 and p99.9 ms | Steal |
|--:|--:|--:|--:|--:|
| 30,000 | 30.3, 165 | 0.2% | | |
| 40,000 | 29.2, 60 | 4.3% | **15.9, 23** | 0.6% |
| 45,000 | | | 44.3, 163 | 0.7% |
| 50,000 | | | 29.6, 90 | 1.3% |

The main number is thus 40,000/s, half of the target of 1.2 times that closed-loop rate. The runs at 30,000 and 45,000/s have low medians (4.4 and 6.6 ms) and little steal, so rare stalls
set their p99. They were not traced; [slow-seconds.md](slow-seconds.md) has later runs that were. One run of `sustained_peak` for 48 s, with purges, the archive and a backup, had a p99 of 18.0 ms and a p99.9 of 27.6 ms.
