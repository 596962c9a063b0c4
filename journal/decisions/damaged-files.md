# Damaged files

## Problem

Release 0.1.0 checked every block that it read, and still gave wrong answers in four ways: an `EIO` during an ingestion dropped a file's rows, a missing
staged file committed half a transaction, a seed spread a flipped bit to three nodes, and a flipped MANIFEST bit made a restore omit commits.
They have one cause. Checksums protected blocks, but nothing protected a *set* of files, and nothing acted on a finding.

## Where a file's checksum comes from

| Option | Result |
|---|---|
| Hash the files when a checkpoint is created | Reads 2 TB before the copy starts, and certifies whatever damage is already there |
| Verify RocksDB's block checksums at the receiver | Reads each file a second time, and cannot be paced inside a file. Kept for the files of release 0.1.0 |
| RocksDB's `file_checksum_gen_factory` with XXH3 | Chosen. The checksum is from the time of writing, costs no read, and can be verified in a stream |

The record of a staged set is beside its directory, because release 0.1.0 ingests every file inside it.

## Read errors

The first plan was to stop the engine at every failed read. That turns one bad sector into a failover for each statement that touches it, and into
an endless restart on a single node. Now a read is repeated, a statement's read fails only that statement, and only background reads stop the engine.

Stopping the engine was not enough for the ingestion either. RocksDB 7.8.3 calls `key()` after `SeekToLast` without a check, so an error in the
last block fails an assertion. The first and last block are therefore read beforehand, and the ingestion gets those bytes from memory.

A commit verifies at most 32 MiB of its staged files, because all other commits wait for it. Damage in the middle of a larger set becomes ordinary
damage of a table file, which block checksums find and a seed repairs.

## Repairing an engine

| Option | Result |
|---|---|
| Copy the one file from a peer | Impossible: each node compacts by itself, so no peer has that file |
| Copy the file's key range from a peer | Needs both nodes at one log index, and a way to drop a file from any level. Not built |
| Erase the node and join with a new identity | Two membership changes, and the group has three voters for hours |
| Keep the log and the vote, and seed the engine | Chosen; see [seeding.md](seeding.md) |

A node that stops at its first finding has a failure mode of its own: if release 0.1.0 has already spread a bit to every node, the first scrub
stops the whole group. So a node that finds no donor serves its intact rows again.

## Refuting a report

Two failed reads a second apart mark an engine as damaged, and an outage of shared storage does that to every node. At first only a complete
scrub cleared the mark: three days without seeds and backups at 2 TB.

| Option | Result |
|---|---|
| Confirm for longer | An outage can exceed any timeout, and real damage is served meanwhile |
| Scrub at full speed | Still hours, at the cost of commits |
| Verify the reported files once the node has reopened its engine for lack of a donor | The first node to do so becomes a donor, and the others copy 2 TB from the only engine |
| Also read them while the engine is closed, and cancel the seed | Chosen. Clearing is safe, because every read, seed and backup verifies what it uses |

The same outage put every file that a statement had touched on the list of suspect files, which recovery reads entirely. The list now holds eight.

## State files

A second copy of `raft_state` would double the duration of a vote, and after a crash it could be the older one, which is a forgotten vote anyway.
So a damaged `raft_state` is treated as an old disk. `identity` and `durable_point` have second copies, because their older content is still true.

## Unreadable logs

Recovery first took three failed reads and a successful probe of another file as proof of damage, and replaced the log. That guess was wrong: the
reads take a millisecond, and an outage can affect all nodes. In an audit, about two seconds of `EIO` made three of four voters delete intact logs,
with about 400 entries after the durable point. No primary could be elected, and only unsynced engine writes still held those commits.

| Option | Result |
|---|---|
| Repeat the read for longer | An outage can exceed any timeout |
| Never discard after a read error | One bad sector needs an operator |
| Rename the log and restore it later | Needs a merge of two logs, and a rule for clearing `has_lost_entries` |
| Discard if a primary exists | Three replicas can discard at once, and four voters with one dead have no primary |
| Discard if a majority of the other voters have complete logs | Chosen. A node refuses while it asks, so enough voters remain for a repair |

The same rule covers `raft_state`. A checksum mismatch at first needed no permission, on the guess that another read returns the same bytes. But a damaged
manifest then deleted intact segments, on a majority if the cause was shared. It now needs the permission of a majority of the other voters with
intact logs. They need not have caught up: that is the precondition of the repair itself, so no group that healed before waits now.
A second copy of the manifest would add two syncs to each rotation on the commit path, and would not protect the entries after a damaged one.

At first every voter without `has_lost_entries` confirmed. A voter with an old disk and a lagging one then let both other voters discard their logs,
and an acknowledged commit was lost. Now a voter must also have caught up with a primary. The cost: if a restarted group needs the vote of the node
with the unreadable log, it waits until that log is readable or an absent voter returns.

The node first asked the voters of its durable point. After a recent membership change, with another voter dead, no majority of those could answer,
and 9 of 100,800 simulator seeds stayed down. It now takes the membership of the peer with the newest log.

## What the fault tests found

Failing about 2,300 file operations in turn found nothing. Damaging files found two defects. The scrub forgot a failure when it read the file again, so it
never confirmed damage in a file of more than one block. And a table file that was truncated while open failed an assertion in RocksDB's readahead buffer.

Repair also hid a planted bug from the simulator: a seed that was never synced was simply seeded again. The simulator now fails if a node reports damage that no
fault has caused.
That check later stopped finding it (2,500 seeds), for two reasons. A power loss before the installation is caught by the verification of the seed, which
is a real guard. One after it is hidden only by the memory engine, which rewrites its image when it opens; RocksDB does not. The simulator
now checks that the image is synced whenever a node opens its engine, and fails at seed 9.
