# Threads and cores on a primary's own machine

## Problem

On 8-core machines at 40,000 calls of `post_transfer` a second, the four event loops were 65 to 90% busy beside 2.4 idle cores. In the first [trace](../measurements/separate-machines-0.5.0.md), of the slower executable of `make`, a request
waited 3 ms in its loop at the median and 38 ms at the p99, against 12 ms for its commit. The commit and transport threads waited for a core for a quarter to twice as long as they ran.

## Method

The commit "Trace the stages of a commit, and switch scheduling variants at run time" has the variants that were not adopted. Server and client were built with profile guidance.

- **Separate machines:** twelve groups changed the variant every 3 s, each at another point of the cycle, and the last two seconds count. A ratio is the median over the groups that kept the rate, nine or ten.
  On those hosts, a ratio between 0.85 and 1.15 is noise. These runs did not check the ledger.
- **One machine:** `mix` at 65,000/s on 32 cores, in six runs with 0.5 to 2.5% steal. The variant changed every 2 s in random order, and the figure is the median p99 of 18 seconds.

A first series gave all groups the same cycle. Their compactions then fell into the same variants, and it showed gains of 30% that the second series did not repeat.

## Options

| Variant | Four loops: ratio of the p50; p99 | Six loops | One machine, p99 ms | Verdict |
|---|--:|--:|--:|---|
| None | 26; 101 ms | 19; 73 ms | 31 | |
| **Time slices of 100 µs for the commit and transport threads** | 0.95; 0.91 | 0.98; 0.86 | 20 | Adopted |
| A loop polls for 3 ms and yields, without suspension | 0.89; 0.80 | 0.93; 0.90 | 22 | Takes another core, and adds nothing to the slices: together 0.89; 1.06 and 1.01; 1.13 |
| A group delay of 1.5 ms; on separate machines with the slices | 1.08; 0.89 | 1.23; 1.53 | 53 | A group is 1.3 ms shorter, but the loops' queues grow by more |
| A delay of 2 ms | | | 28 | No difference |
| Compactions under `SCHED_IDLE` | | | 22 | Another process could starve them |

One or two groups tried the following, and none was better: loops pinned to cores, with or without the other threads on the remaining ones; `SCHED_FIFO` or nice -10 for the commit threads, which removed their wait for a core but not the tail;
a `sched_yield` every 150 µs in a busy loop, which more than doubled the p99; polls 200 µs apart; and huge pages for the heap.

Earlier series had found no gain from short slices ([latency-tail.md](latency-tail.md)). They had fewer samples, and a slower build.

## The number of event loops

Half of the cores had been chosen with the client and three replicas on the same machine. On its own machine that leaves a third of a primary idle when its loops are saturated.

| | Four loops | Six loops |
|---|--:|--:|
| Closed loop, commits/s; one run in one group | 62,093 | 71,144 |
| p99 of the wait in a loop at 40,000/s, ms; the medians of two series | 22; 32 | 8; 27 |
| Cores of the loops at 40,000/s, in sixty groups | 2.4 | 2.6 |

So up to three quarters of the cores now get a loop, but only for a connection from another machine, and only once every loop has 64. Few connections are [faster on few loops](commit-latency.md), and local clients need the other cores.
The gain is capacity, for a backlog or a higher peak. At 40,000/s, sixty groups showed no gain in latency. Machines above 8 cores were not measured with remote clients.
Each loop's share of the memory for suspended statements is a third smaller, since it is divided by the maximum count.

## The row cache loader

After a failover, the loader took 0.75 cores for over 12 s to load 2,000,000 accounts, while the backlog needed them. In one power loss of ten groups, four of the five with the loader made about 43,000 commits/s in the
next 8 s, and four of the five without it about 49,000; the other two were limited by their hosts. At an offered 40,000/s, that triples the rate at which the backlog shrinks. The groups differ, so this is weak evidence.
A paired test failed, because the loader had already finished.

The loader now works for `cores / 32` of the time, so it is unchanged on 32 cores, and on 8 it needs four times as long. Replicas that keep a row cache would remove the cold start, but each commit would then have to update
four caches, and a stale entry would be a wrong balance. That was not built.

## CPU time

A profile of `ledger_function` is flat but for one item: lookups of absent keys are 13% of the process, half of it cache misses in the filters of level 0. Overlapping those misses needs RocksDB's internal filter reader, for at most 6%. It was not built.
