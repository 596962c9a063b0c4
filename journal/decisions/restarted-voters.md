# Quorums with restarted voters

## Problem

[Four voters](old-disks.md) survive one old disk because two majorities share two nodes. Three reproductions by an independent model tester (consensus)
lost a commit where they share one: among three voters, among the former three of a grown group, and on a copy of a former only voter.
A fourth showed a stale read with four voters. Half of the voters confirmed a read, and one of those two was the primary, which had returned to a memory snapshot.
Release 0.3.0 only reported some of these risks in `status`.

## Options

The state counts are from `tests/models/restarted_voters.cc`, which was written before the code.

| Option | Result |
|---|---|
| Refuse an odd number of voters | Not built. Every group that grows from two to four passes through three |
| Record each former odd set until its voters are erased, as 0.3.0 did | A warning, and no protection. Deleted |
| A restarted voter is unconfirmed, and an *election* that needs it needs one more voter | Not enough. A deposed primary commits (16,951 states) and reads (12,054) with a voter that has forgotten the next epoch |
| The same for commits, reads and leases; a majority of the *other* voters confirms it | This was the plan, and it is wrong for five voters (2.7 million states). See below |
| The same, and votes name the processes that their senders know (crash vectors) | Not built. It would keep five voters more available, for a vector in each request and vote, and an order of boot nonces |
| **The same, and every other voter must have answered since the restart** | Safe for two to six voters (15.4 million states for five). For three voters it equals the plan |

The counterexample for five: X votes for C, and returns to an old disk. The old primary P confirms it with Y and Z. Then Y votes for C, which wins with
the forgotten vote, while P commits on X and Z. Only C's own answer shows that no such campaign exists.

An even number of voters needs no code for this: a majority without any one voter still intersects every majority.
`membership_change.cc` shows that the rule also covers a voter that has missed its removal, with an old disk at any time.
So two planted bugs of the simulator were deleted: a tolerance that ignores such a voter, and a removal that needs only the three new voters, which 5,000 seeds no longer detect.

## Cost

Three of three or four of five voters must return after a power loss. With one of three down, a restart needs `tallydb member confirm`. With one of five
down, a restarted voter stays unconfirmed, so a second failure needs that command. `status` therefore asks for one more voter.

## Wrong guesses

- **A voter is confirmed once it has caught up.** A unit test then stopped a group of three whose primary failed during a seed. The confirmation now takes
  effect at once, with a bound: the vote counts as confirmed for any log that holds the catch-up index.
- **A plain majority may repair a damaged voter, because that voter stays unconfirmed.** No commit was lost, but 2 of 280 simulator seeds had it vote
  before it had caught up. A donor needs a quorum too.
- **Each unconfirmed voter finds out from its own pre-votes that the group is blocked.** A voter that grants every pre-vote never starts one, so in 7 of those
  seeds nobody asked for the operator. The candidate now says so in its request.
- **A reopen after a disk error must count as a restart,** because the volume can have been replaced. That stopped three voters with one down after one read error.
  The process remembers its durable vote and position, and compares them.

## An only voter

It can ask nobody, so it must detect a copy by itself.

| Evidence | Result |
|---|---|
| The inode of the directory | Not used: a restore into a mount point keeps it, and a file system can reuse a freed inode at once |
| The change time of a file | Not used: `chown -R` changes it, and some container platforms run that at each mount |
| The device number | Not used: it can change at a reboot |
| **A file that holds its own inode number and creation time, replaced at each open** | Also detects a copy that overwrites the files in place, if the node has started since the copy. That [missed copies of a running node](../bugs/quorum-and-upgrade-search.md), so it is also replaced while the log grows |

The override is a file of the same kind, not a call. So one mechanism serves a running and a stopped node, and a copy of a pending confirmation is invalid.

## What remains

Each case is two runs with equal disks, memory and messages on the nodes that respond. The first must commit, so the second does.

| Case | Run 1 | Run 2 |
|---|---|---|
| A block-level snapshot of an only voter | The node stops and starts | It stops, its volume is saved, it commits, and it starts on the saved volume |
| A copy of an only voter that release 0.3.0 wrote last | The node stops, and is upgraded | It stops, is copied, and commits; the copy is upgraded |
| A memory snapshot among an odd number of voters | A and B are cut off from C. A fails, the link heals, and B and C elect a primary | B is saved with its memory, and commits with A. A fails, B returns to the snapshot, and the link heals |

To refuse run 1 of the last case, three voters would have to tolerate no failure. The variant `weakened/memory_snapshot_among_three` prints run 2 for the primary.

The first two cases assume that the node has no state outside its data directory. A [commit record](commit-record.md) later narrowed them to another machine, or a snapshot of the whole machine.
