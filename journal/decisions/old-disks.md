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
| A node with *known* loss votes at once, but the other votes must alone intersect every majority | The first design. It loses no commit and needs no message, but P6 says "catches up before it votes", and I should not have reinterpreted that |
| It refuses to vote until a primary has refilled it | Four voters with one dead and one damaged node elect nobody, although two intact logs cover every commit |
| It asks the voters for their positions, and copies the most recent log | Rejected on paper, twice. Its own membership can be among the lost entries, so it does not know whom to ask. And a question ends no epoch: with five voters, an old primary can still commit on the forgotten acknowledgement and one more that arrives after the answer |
| A candidate with half of the votes acts as a provisional primary | It would reuse the entry stream, but the candidate must go on voting and campaigning while a seed takes hours, in case the dead node returns |
| A candidate whose votes intersect every majority offers its log, and the damaged node pulls it | Chosen (`raft_repair.h`) |

The votes end the earlier epochs and show that the candidate has the most recent of enough logs, under
its own membership. The donor keeps no state. With an odd number of voters such a candidate has a
majority already, so only even groups ever use this path.

- While a repair runs, the damaged node stops asking for a donor, so pre-votes fail and the epoch stays.
  Otherwise a seed of three hours would use up about 3,000 of the 2 million epochs that row
  identifiers allow.
- A donor that has restarted serves no reads, and used to refuse checkpoints too. It now refuses only backups.
- In `test_damaged_node_catches_up_from_a_voter_before_it_votes`, the election ends 1.3 s after the
  three nodes start, or 2.2 s with a seed, whose installation restarts the vote embargo.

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
  closed without making a single node depend on others. `cluster start`, `fleet start` and
  `init --found-with` found a group with all of its members, and an only voter waits three heartbeat intervals, which lets a running primary
  reach it. The remaining case is a documented limit.

## An engine that is older than the rest of its directory

Reading RocksDB's log reader showed that it takes a record length beyond the end of the MANIFEST
for a torn tail. I flipped one such bit on a stopped single node: it started, and returned a balance
of 5 after an acknowledged update to 0, because replay begins at `engine_durable_index`. Restoring
only `engine/` from a copy has the same effect. Now every applied entry, even a no-op, stores its
index in the engine, and recovery and `verify` refuse an engine that ends before the durable point.

## What 100,000 seeds found after these changes

- **A live node was removed in favour of a dead one** (one seed). A machine was erased twice, and a
  response of its earlier identity arrived while the later one was silent. The primary compared arrival
  times, so the dead identity seemed to have replaced the live one. It now uses the send time of the
  request that the successor answered. This bug was older than the changes.
- **A founder was erased when only a non-voter held its first entry** (one seed). The voters had no
  membership, and the non-voter's log prevented a second founding. Non-voters now join afterwards.
