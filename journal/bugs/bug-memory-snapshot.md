# A memory snapshot reuses a log position

## Found by

An independent model tester (recovery).

## Symptom

A primary's virtual machine returned to a snapshot with its memory. It then lacked an acknowledged row, had one that no other node had, and
served that state (`recovery/memory_snapshot_reuses_log_position`). A replica in that situation never caught up
(`recovery/memory_snapshot_stops_replica`).

## Cause

Raft identified entries by epoch and index alone. The resumed process keeps its epoch and boot nonce, so it gives a second entry a used
position, and the primary never forgets a resumed replica's acknowledgements.

## Fix

Requests, acknowledgements, commit indexes, votes and repairs carry the entry's checksum beside its position.

- A replica never replaces an entry of the current epoch. It tells the primary, which sets `has_lost_entries` and recovers from its disk.
- A candidate does not count a voter whose last entry, of the candidate's last epoch, differs from its own.
- A later primary's entry replaces an uncommitted one. Prepared engine transactions are named by position, so the node truncates its log and
  recovers before it accepts the other entry. If its own entry is committed, it stores `diverged_position` and never serves again.
- A replica that lacks an acknowledgement of its own process recovers from its disk, which draws a new nonce.

**Not fixable:** a resumed replica answers from the snapshot until a peer reaches it (`recovery/memory_snapshot_rewinds_isolated_replica`).
Run 1: the replica is isolated at time T, and a client reads. Run 2: it is saved at T, applies and shows a commit, returns to T, is isolated,
and the client reads. Memory, disk and inputs are equal, and run 1 must answer (P4). The guest's clocks are part of the snapshot, so a lease does not
separate the runs. A virtual machine generation id would, but the reproduction's machine has none, and a hypervisor need not offer one.
Confirming each read with a peer would end the reads of an isolated replica.

**Not covered:** an entry whose checksum one side no longer has (the last purged one, or a seed's position) is compared by position.
See also [peers before 0.3.0](bug-memory-snapshot-in-mixed-group.md) and [reads of the resumed primary](bug-memory-snapshot-stale-read.md).

## Failed attempts

Comparing only on append is not enough. The model loses a commit if votes lack the checksum, or if a primary can replace its own entry.
At first only the process knew that it had been the primary. After its restart, two voters could hold each history, and none could win an
election. So `primary_epoch` is stored, and that node gives way.

## Cost

Up to 18 bytes per message, and one more entry read when a lagging replica's stream starts. Speed was not measured. Only optional fields are
added. A new primary writes `raft_state` once more, which delays its first commit.

## Tests

`NodeCopyTest` (the first six), the `node_copies` model, and the reproductions, which are long tests.
