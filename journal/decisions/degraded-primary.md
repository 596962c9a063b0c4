# A primary that is alive but useless

## Problem

Raft replaces a primary only if it falls silent. In release 0.1.0, one whose syncs took 500 ms made 10 commits/s
indefinitely, one with a full disk made none, and a hung disk cost 5.2 s. The opposite mistake is expensive too: a
switchover closes 3,000 connections and starts with a cold row cache.

## What to compare

| Signal | Verdict |
|---|---|
| Commit latency or rate against a limit | Overload looks the same, and moves with the role |
| The engine's stage timers | A write stall or an ingestion takes seconds on a healthy disk |
| The replicas' recent log syncs | A primary that hangs in its engine prepare sends nothing, so on a shared hung disk the idle replicas look perfect |
| Run-queue wait from `/proc` | A busy primary and a sleeping replica are not comparable |
| One sync plus one round trip to a majority, measured alike on every node | Chosen. An idle node rewrites its Raft state to get a sync. The round trip counts from when its timer was due, so it covers the link and the CPU with one number |

Replicas measure only while the primary asks, so a healthy group sends and writes nothing extra.

## When to act

Evidence grows per replica while that replica is four times faster, and decays at a tenth of that speed, so an intermittent
fault such as a lossy link accumulates. 1.2 s of it start the handover: a hang must end within 2 s, and a single stall of
1 s must not count. Delays below 250 ms weigh quadratically less, because a compaction burst of a few seconds at 60 ms
costs less than a switchover.

A fixed hold-down would still move the role once per period under overload. Instead, the resignation carries the delay. The
successor acts only on four times that delay, or 2 s, until it has been healthy for 10 s or ten minutes have passed.

For disk space I wanted to hand over at twice the minimum, before any refusal. But all four disks hold the same data, and a
sort that spills into that margin would move the role with each retry. So the primary acts at the minimum itself.

## Measurement

Four nodes on in-memory FUSE disks, four inserting clients, an unoptimized build on a heavily loaded 32-core machine. Seconds
from the fault to the first commit on another node:

| Fault on the primary | 0.1.0 | Now |
|---|--:|--:|
| The disk hangs | 5.2 | 1.46, 1.66, 1.47 |
| Syncs take 500 ms | Never | 2.06, 2.09, 2.07 |
| The disk is full | Never | 0.36, 0.26 |
| The process runs 10 ms of every 200 | Not measured | 2.05, 4.08 |

A slow, lossy link was checked only in the simulator, because this kernel has no `netem`.

## Wrong guesses

- The simulator's check "no second handover" failed in 1% of the seeds. The successor was one of the processes that draw
  ten times slower threads, its transport thread had a backlog of 50 ms, and the second handover was right. That phase now
  uses equal machines.
- Closing the connections at the step-down is not enough for a pooler: it reconnects at once, through a load balancer
  whose health checks need seconds to notice. Hence the minute in which a refused write closes the connection.

## Pings need flow control

15 of 100,000 simulator seeds missed a liveness limit, 14 of them in groups with a slow process. While the primary asked for
commit delays, each replica pinged every voter at each heartbeat, answered or not. In the five seeds whose messages were
counted, a slow node handled about 80 messages per election timeout, 60 of them pings, and its queue grew without bound.
It still read heartbeats of a dead primary eight election timeouts later, and so did not vote. The backlog also delayed
commits, which kept the probes active.

A replica now has one unanswered ping per voter, repeats it after five heartbeat intervals, and starts a round at every
second one. A lower rate alone would only move the threshold.

## Moved nodes

An election must work before the membership can record new addresses, so every node learns them from the senders of
messages. The hazard is a copy of a directory that someone starts elsewhere: a new address is accepted only after the old
one has been silent for an election timeout, and the recorded address always wins. A voter is no longer removed because
another voter has its address, since two machines can swap theirs.
