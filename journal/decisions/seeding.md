# Rebuilding a large node

## Problem

At 9.6 MB/s the default retention lasted 7.5 minutes, and copying 2 TB takes about 160. A seed therefore ended behind the purge point and started again,
beside the old data. It came from the primary, through its page cache and its link, and raised the commit p99 to 18 s at 20 GB.

## Storing the log during the copy

| Option | Result |
|---|---|
| Retain the log on the primary | 92 GB on every node that can become the primary, and a longer seed still fails |
| A second log beside the old one, with a stream of its own | Its entries must not count for commits, since votes ignore them. Freeing the old data then removes acknowledged entries, which needs a committed authorization, and a flag that stops the node's votes for hours |
| Install the checkpoint's *position* first, and its files later | Chosen |

The checkpoint's position is committed, and the log does not hold it. Replacing the log by it is Raft's ordinary installation of a snapshot, so no rule of
the protocol changes and no acknowledged entry is lost. The engine is derived state, which the protocol never reads. The same mode, a log without an engine,
repairs a damaged engine.

Two consequences needed code:

- **Such a node can have the longest log.** With four voters and one dead, it would refuse both other candidates. So it campaigns too, and resigns once
  another voter holds its log. In return, the group commits with one node dead and one rebuilding, which a non-voting receiver cannot offer.
- **A log is not a copy of the data.** If such nodes counted without limit, one engine could be the only full copy. The apply throttle therefore
  exempts only one of them, and only among four or more voters.

A seed from a candidate to a voter with a damaged log used to leave three voters without a primary, if the primary restarted just after the
installation. The voter now catches up at the start of its seed.

## Yielding to commits

[performance-0.2.0.md](../measurements/performance-0.2.0.md#seeding) describes the machines. The donor now is a replica, and reads with `O_DIRECT`. Which of these changes removed the
18 s was not isolated. Under load a request is 128 KiB, and the receiver syncs each MiB. The first two rows rebuilt a voter that kept its log, against 14 ms
(19 ms with both limits) for four healthy voters.

| Requests in flight under load | MB/s without limits | p99 (ms) | MB/s with both limits | p99 (ms) |
|---|---|---|---|---|
| One per 2 ms of the shortest round trip; the donor was the primary | 24-38 | 13-19 | 30 | 20-22 |
| More while the median round trip is within 2 ms of the shortest | 33-47 | 13-15 | 16 | 14-16 |
| The same, within 2 ms and half the shortest round trip. Chosen | 50 | See the link | 44 | See the link |

**Wrong guess:** that 2 ms is a generous target. The tunnel's jitter alone exceeds it, so the second variant stayed at one request.

## One discarded engine at a time

The first version let each node that lacked space discard its damaged engine as soon as it had a donor. Several nodes with different damaged files could then
remove the last intact copies of some rows. A committed authorization would serialize that, but it needs a new entry type and a primary. Instead a node sets
a flag and asks every other voter for its flag. The cost is that a dead voter blocks the discard until it is replaced, [unless two intact engines remain](../bugs/bug-dead-voter-blocks-engine-discard.md).

## A seed that is ahead of the log

A checkpoint can hold parts of entries after its index. One simulator seed in 100,000 installed such a copy before those entries had arrived, because the primary
had just lost its disk. Recovery took the engine as evidence of lost entries, the node stopped voting, and the last of three voters could never be elected.
Exempting a new seed from that check needs a stored marker, and a vote from a node whose engine is ahead of its log. Instead the installation waits for the entries,
and the node votes meanwhile. Before `upgrade finalize` a receiver stores no log, so it still installs at once and needs a primary or a donor before it votes.

## Interruptions of a large seed

The seed of 15.7 GB finished on a volume of 1.4 times the data. It lasted 450 s, against `log_retention_seconds=20` and `log_retention_size_mb=32`, through six kills of
the receiver, one of the donor and one of the primary. It resumed each time, and the ledger check passed on all four nodes.

## The window on loaded machines

Beside 30,000 commits/s on separate machines, a trace showed the window at one request for 30 of 48 s, and the seed at 5 to 14 MB/s. Its round trips were 5 to 9 ms at the median **with that single request**, against a shortest one of 1.9 ms.
So the window yielded to a delay that it did not cause: the donor and the network's threads waited for their cores. The receiver spent at most 6% of the time writing.

| Option | Result |
|---|---|
| A larger fixed target delay | Too long for a fast network, and still too short for a slow host. Not built |
| Compare with a quarter of the window at each reduction | On a link that the seed saturates, most of the time goes to those probes. Not built |
| **Compare the median with that of single requests** | Chosen. A window that has fallen to one measures that base for nothing |

The base can also fall while the window's own queue hides that, so 16 single requests follow every 4,096. The target is unchanged: half of the base plus 2 ms.
[separate-machines-0.5.0.md](../measurements/separate-machines-0.5.0.md#seeds) has the rates. The test is `RequestWindowTest.FollowsALatencyThatItsRequestsDoNotCause`.
