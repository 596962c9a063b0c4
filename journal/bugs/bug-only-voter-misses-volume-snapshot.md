# An only voter serves from a snapshot of its volume

## Found by

Independent model testers (recovery, leads). It was a known issue of release 0.4.0.

## Symptom

An only voter, or the founder of a grown group that no peer reached, returned to a block-level snapshot or to a copy that 0.3.0 had written last. It elected itself, and acknowledged commits were lost.

## Cause

[The proof](../decisions/restarted-voters.md#what-remains) that such a start equals a restart assumed that all of a node's state is in its data directory. Usually only the data volume returns, and the machine stays.

## Fix

An only voter stores its commit index in a [commit record](../decisions/commit-record.md) outside the directory. A log that ends before it counts as a copy, so the node waits for its group or for `member confirm`.

## Cost

One more small synced file every 500 ms while an only voter commits, outside the commit path. It was not measured. One file of under 100 bytes stays for each group and path.

## Tests

In `replication/`: `volume_snapshot_of_only_voter_loses_commit`, `known_snapshot_of_former_only_voter_loses_commit` and `copy_of_only_voter_of_release_3_loses_commit`. `machine_snapshot_of_only_voter_loses_commit` is open.
