# A record outside the volume of an only voter

## Problem

An only voter can ask nobody whether its disk is old, and a block-level snapshot keeps [the inode numbers](restarted-voters.md#an-only-voter) by which it detects a copy.

## Options

| Option | Result |
|---|---|
| A confirmation at every start | Rejected: an ordinary restart must not need an operator |
| `restore` and `force-new-group` found their group with all voters | Not built. It protects no node that has served alone |
| The archive | Not built. It is optional, and can be unreachable at a start |
| A copy of the `origin` identity on the machine | Rejected: a volume that moves to another machine and back would need an operator |
| A counter of starts in both places | Rejected: it misses a snapshot of a running node, and changes a file that 0.4.0 compares byte for byte |
| **The commit index, in the user's state directory** | Chosen. Only a log that has really lost a commit ends before it |

A missing, damaged, outdated or unwritable record shows nothing, so it never prevents a start. Its name is a hash of the group id and the directory's path, and it holds the node id: a clone, a new node and a forced group have their own.
It holds the commit index, not the end of the log, which a power loss can shorten. A record beside a directory without `origin` also shows a copy, because the record is only written after that file.

## Which history

The first version held only the index, and a confirmation removed it. That missed the longer log of an abandoned history, and rejected a valid log whenever the removal had not happened: under an earlier release, or in a read-only directory.

| Option | Result |
|---|---|
| The epoch of the entry | Rejected: both histories start from one disk, so they elect in the same epochs |
| The checksum of the entry | Rejected: the entry can be purged. And a mismatch does not say which history is the abandoned one |
| A random id in both places | Rejected: it has no order, so an outdated record would reject the confirmed directory |
| Only the time of the last entry | Rejected: after a step of the clock, an ordinary restart would need an operator |
| **A generation in both places, and a time in the record** | Chosen |

A confirmation raises the generation in the directory. The directory is behind if its (generation, last index) is below the record's. An ordinary restart passes this comparison without a clock.
An earlier release raises no generation, so a directory that is behind still serves if it has an entry later than the record's time, and it then starts a generation.
That time is the maximum of the clock, of the log's entries and of its own previous value, so a step back of the clock makes no snapshot look newer. The exception is an entry from the half second before such a step.
If the earlier release has purged all its entries, the time is unknown, and one confirmation is needed.

## A state directory that hangs

One thread does all I/O on the record. The start waits 30 s for its read, and the shutdown 5 s for its write. A process cannot end while that thread waits for a frozen local file system, because that wait is uninterruptible.
Only a second process would avoid this. It was not built.

## What remains

Each case is two runs with equal disks, memory and messages on the nodes that respond. The first must serve, so the second does.

| Case | Run 1 | Run 2 |
|---|---|---|
| A snapshot of an only voter's whole machine | The node stops and starts | It stops, the machine is saved, it commits, and the saved machine starts |
| A snapshot of its volume, on another machine | It stops, and its volume moves | It stops, its volume is saved, it commits, and the saved volume moves |
| A memory snapshot among an odd number of voters | [As before](restarted-voters.md#what-remains). The record returns with the machine | |
| A read on the primary after that | A is the primary, and B confirms a read while C is down | A is cut off, and B is saved with its memory. B and C elect C, and commit. C fails, B returns to the snapshot, and confirms the read of A |
| An isolated replica after a memory snapshot | [As before](../bugs/bug-memory-snapshot.md) | |
| An isolated replica is stale | The replica is isolated, and the group is idle | The replica is isolated, and the group commits. P4 requires an answer; `tallydb_wait_for_index` and the health check show the difference |
| `read_lease` after a suspension | The primary answers within its lease | It is suspended with its clocks at that moment, the others commit, and it resumes. The default, a round trip, tells the runs apart |
| A voter of 0.3.0 in an odd group, with one old disk | A fails, and B has restarted. C, which runs 0.3.0, is elected by B | A and B commit without C, or remove it. A fails, and B restarts on an old disk |

In the last case, a current B could refuse its vote while it is unconfirmed. That was not built: release 0.3.0 confirms no voter, so one failure during a rolling upgrade would stop the group. And the old disk can hold the old program, whose
rules cannot change. `status` reports no tolerance of an old disk until every voter is upgraded, and the removed ones are erased.
