# An engine served rows of entries that its log had lost

## Found by

Independent model testers (consensus, history).

## Symptom

After the group had lost a commit, the node that had applied it served its rows under the new log, even as the primary:
`consensus/known_a1_old_disk_permits_log_discard`, and `history/old_disk_permits_log_discard --two-logs`.

## Cause

The engine stores only its highest index. Once any entries had refilled the log up to that index, the node took them for the applied ones.

## Fix

[The loss itself](bug-log-discard-beside-old-disk.md) now takes faults beyond the promise, such as two old disks. For those, recovery stores the engine's index and its epoch
before a discard. The node refuses entries that conflict with that position, keeps `has_lost_entries`, exports no seed, and says so in `status`.

The epoch is exact if the entry belongs to the log's last epoch and the end marker is intact. Otherwise only an upper limit is known. That detects every entry that was written after
the loss, but not an older uncommitted entry at the same index.

## Failed attempts

None was built. Seeding such a node at once would destroy the last copy of the commits. It is still seeded once it is behind the primary's purge point.

## Cost

Three optional fields in `raft_state`. The node stays unavailable until it is replaced.

## Tests

`RecoveryTest.EngineWithCommitsThatTheGroupLacksNeverServes`. `consensus/durable_lost_commit_is_not_reported`, by an independent tester (repaircheck), showed that
`status` missed a conflict before the durable point, because the primary dropped that node's responses. It now answers them with a conflict notice.
