# Old, empty and damaged disks

## Problem

Raft assumes that a disk never forgets. An operator who restores a snapshot breaks that assumption
silently, and the node can then vote twice or help elect a primary that lacks a commit.

## Options

These are safety arguments, so they were compared by reasoning and by tests, not by timing.

| Option | Result |
|---|---|
| Treat every restart as a possible loss, and recover from a quorum before voting | Safe for any group size, but a group of three with one dead node could not survive a restart of its primary, and a group-wide power loss would need every node back |
| Rely on four voters, whose majorities share two nodes | Chosen for silent loss. Costs no availability beyond the fourth machine |
| A node with *known* loss copies the log from the most advanced of enough voters, then votes | Needs a second replication path that runs without a primary |
| A node with known loss votes, but the other votes must alone intersect every majority | Chosen. The same set of nodes attests the candidate's log, with one flag and no new message. Nothing commits until a majority holds that log |

The last option differs from the wording "catches up before it votes". Refusing the vote altogether
would leave four voters with one dead and one damaged node unable to elect a primary, although two
intact logs cover every commit.

## Where the slack of four voters leaked

- **The old disk is the candidate's.** It can win the same epoch twice, because the others repeat
  their vote for "the same node". Votes therefore name a boot nonce.
- **Stale acknowledgements.** The primary resets a replica's progress when its nonce changes.
- **Replacing a node.** Removing the erased identity first passes through three voters, which have
  no slack. Promoting the new identity first passes through five of which one never answers, so
  majorities still share two nodes. I first used that order for every group size, which was wrong
  for three voters: the intermediate four need the new node, so a second loss of that disk stopped
  the group for good. An odd group now removes first.
- **A change from four voters to five** could commit on one old voter's disk, the new node and the
  primary. The entry now also needs a majority of the old voters.
- **A copy from before the group grew** names one voter, and needs no vote at all. This cannot be
  closed without making a single node depend on others. `cluster start` founds a group with all of
  its members, and an only voter waits three heartbeat intervals, which lets a running primary
  reach it. The remaining case is a documented limit.

## An engine that is older than the rest of its directory

Reading RocksDB's log reader showed that it takes a record length beyond the end of the MANIFEST
for a torn tail. I flipped one such bit on a stopped single node: it started, and returned a balance
of 5 after an acknowledged update to 0, because replay begins at `engine_durable_index`. Restoring
only `engine/` from a copy has the same effect. Now every applied entry, even a no-op, stores its
index in the engine, and recovery and `verify` refuse an engine that ends before the durable point.
