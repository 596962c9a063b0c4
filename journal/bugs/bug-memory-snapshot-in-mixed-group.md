# A memory snapshot made a node diverge during an upgrade

## Found by

An independent model tester (repair and membership).

## Symptom

An upgraded primary returned to a memory snapshot, took one write, and then followed a 0.2.0 primary. It kept its own row in place of an
acknowledged one, and went on serving and voting.

## Cause

A request of 0.2.0 has no `previous_checksum`, so the replica accepted its uncommitted entry by position.

## Fix

A replica rejects the request of a primary before 0.3.0 if its previous position is neither committed nor verified in this epoch. The primary
then resends the uncommitted entries, and those have checksums. An entry that the primary has purged is still compared by position.

**Still open:** the same return loses a commit if the resumed node stays or becomes the primary of 0.2.0 replicas, or if such a replica takes the second entry.
Run 1: the primary sends entry X at index n, and the replica stores it. Run 2: the replica has the forgotten entry Y at n, and skips X by position.
Its response has positions, the highest round and the highest send time, which can be equal in both runs, and run 1 must commit.
Its vote has no checksum either. `status` and the manual now state this risk.

## Failed attempts

None was built. Considered: a round or send time from the future reveals the return, but only until the resumed primary has passed it.
Verifying each entry would take a further round trip before every commit. Withdrawing `tolerates_old_disk` would stop a rolling upgrade,
which waits for it, although an old disk is tolerated.

## Cost

During an upgrade, an old primary resends a replica's uncommitted entries once per epoch and per restart of that replica.

## Tests

`NodeCopyTest.PrimaryOfEarlierReleaseMustResendUncommittedEntries`, `recovery/memory_snapshot_diverges_in_mixed_group`.
Open: `recovery/memory_snapshot_commits_alone_in_mixed_group`.
