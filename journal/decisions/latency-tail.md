# The latency tail at 40,000 commits/s

## Problem

On the slower kind of host, `mix` at 40,000/s misses a p99 of 20 ms, and a few spinning processes make it much worse.

## Method

Four nodes and the client on a 32-core AMD EPYC virtual machine with Linux 6.18: TLS, 3,000 connections, 2,000,000 accounts, the log archive and purges.
Each column is **one** run, in which a temporary switch changed the variant every 1.5 s. A latency is the median of four or five slices of 1 s. Every ledger check passed.

| Variant | p99 ms (range); 4.0% steal | Mean ms of a commit group there | p99 beside 6 spinning processes; 1.7% | Closed loop, commits/s; 0.5% |
|---|--:|--:|--:|--:|
| Serial end marker | 31 (20 to 37) | 6.4 | 59 | 69,500 |
| **The end marker overlaps the next batch** | 25 (23 to 35) | 5.8 | 64 | 65,500 |
| Scheduler slices of 100 µs for the commit and transport threads | 24 (18 to 30) | 5.5 | 76 | 63,400 |
| That, and 300 µs for the event loops | 23 (17 to 46) | 5.5 | 70 | 66,600 |
| No polling in the event loops | 24 (17 to 57) | 6.4 | 72 | |
| `group_delay` of 2 ms instead of 1 | 18 (12 to 27) | 6.3 | | 71,500 |
| Eight new transaction blocks per poll instead of one | | | | 72,600 |

## Cause

Threads wait for cores. At 40,000/s the machine uses about 21 cores, yet on average 1.7 event loops, 0.6 commit threads and 0.9 client threads are in a run queue.
The commit threads wait almost as long as they run (0.7). Six spinning processes raise those figures to 3.5, 0.8 and 2.5, while a commit group still takes 6.4 ms.
So the added latency arises in the loops and the client, at each of a transfer's five round trips.

A commit costs the loops 278 µs at 40,000/s and 198 µs at saturation; polling explains only 8 µs of that. Each commit group wakes up to 16 loops and six threads on the replicas.
With `group_delay` at 2 ms, the three queues fell to 0.9, 0.35 and 0.6, and the commit threads' CPU time from 18 to 15 µs per commit.

Of each node's time, extending a new segment took 1.3%, rotation 0.08% and purging 0.03%.

**Wrong guess:** short slices (`sched_setattr`) would let woken threads preempt spinning ones. They shortened a commit group, but not the p99.

## Decision

The end marker is a pipeline stage of its own. A write is still acknowledged only after a marker that covers it is synced.
That shortens a commit group by 6 to 9% in the open loop, for 1 µs more CPU time per commit. Its effect on the p99 is within the noise, and
its closed-loop rate was 6% lower in that one run, which must be repeated. A slow disk, where it should gain most, was not measured.

Each event loop now unmaps one unused fiber stack every 20 ms, instead of 32 or more at once, which had stalled it for 9 to 53 ms. All variants above include that; it was not timed alone.
