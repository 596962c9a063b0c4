# Elections and the lease

This describes release 0.1.0. Without a lease, elections now [start earlier](fast-failover.md).

## Problem

Commits must resume within 2 s of a primary's failure, and that includes applying up to 0.5 s of
backlog and reconnecting the clients. With four voters and one dead, an election needs all three
survivors, so any split vote fails the whole round. The timeout cannot simply be short, because 240
nodes share one machine in tests and the lease depends on it.

## Options

`raft_failover_benchmark`: simulated time, 1 s timeout, 5,000 elections per cell, from the fault to
the commit of the no-op entry. Each row removes or changes one thing from the chosen design.

| Variant | Fault | 1 ms round trip: p50 / p99 / max (ms) | 20 ms round trip |
|---|---|---|---|
| Chosen | crash | 1064 / 1185 / 1204 | 1148 / 1273 / 1300 |
| Jitter of a whole timeout, as in the Raft paper, instead of 0.2 | crash | 1303 / 1909 / 1996 | 1373 / 1993 / 2079 |
| Granting a pre-vote neither postpones nor withdraws the own campaign | crash | 1064 / 1193 / 2056 | 1154 / 2022 / 8030 |
| Chosen | primary cannot receive | 1132 / 1250 / 1283 | 1152 / 1264 / 1303 |
| No resignation message | primary cannot receive | 1821 / 2578 / 3391 | 1895 / 3139 / 4185 |
| Chosen | disk error | 46 / 162 / 192 | 115 / 234 / 263 |
| No resignation message | disk error | 505 / 602 / 604 | 563 / 661 / 669 |

In the rows without a resignation message, the old primary's own vote requests still carry the fact
that it has resigned, which is why a disk error costs less than a whole timeout there.

## Decision

- A narrow jitter, made safe by a tie-break in the pre-vote: a node that grants a pre-vote postpones
  its own campaign, and of two simultaneous pre-candidates the higher id withdraws. The narrow jitter
  alone has a long tail.
- One `Resignation` message serves step-down, disk errors and switchover. Raft's usual transfer can
  be abandoned after `TimeoutNow` was sent; a delayed copy would then start an election that ignores
  the lease. Here the primary waits until the successor has the log, and resigning is final.
- The retry delay doubles with each failed epoch, and starts only when the vote is synced, so a disk
  that needs 0.7 s for a vote still elects a primary (a unit test).
- A timer that fires late shows that the process was not running, and defers elections and step-down
  by two heartbeat intervals.

## Wrong guesses

- I let only voters of the newest membership campaign. The simulator found the deadlock in 3 of
  40,000 seeds: the primary sends a node the entry that removes it, and crashes before it syncs that
  entry. The removed node has the newest log and refuses its vote, but does not campaign. Now a node
  campaigns until its removal is committed.
- The first voter of a new group was meant to campaign at once, but waited up to 290 ms in 11 of 20
  seeds: the write of the founding epoch was taken for a pending vote.
