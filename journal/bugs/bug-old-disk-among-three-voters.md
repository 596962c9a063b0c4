# An old disk among three voters loses a commit silently

## Found by

The design of [old disks](../decisions/old-disks.md) recorded the loss; an independent model tester (consensus) reproduced it.

## Symptom

Two nodes lacked an acknowledged commit. The third held it and stayed unavailable, without a note in `status`
(`consensus/known_a6_old_disk_with_three_voters`). A node that had not restarted kept serving its own history.

## Cause

Two majorities of three share one node, which had forgotten the commit. The primary ignored the third node's responses.

## Fix

**The loss is not fixable.** Run 1: B and C stop, A commits nothing and dies, and B and C start. Run 2: B is copied, C stops, A and B commit,
A dies, and C and the copy of B start. B and C have equal disks and inputs in both. Run 1 must elect a primary, because three voters tolerate
one dead node; run 2 then loses the commit. Waiting for A would make three voters tolerate no dead node after a restart.

The loss is now detected. The primary answers a position that its committed log excludes with a `ConflictNotice`. The node stores
`diverged_position`, stops serving and voting, keeps its data, and says so in `status`. If the primary has already purged that index, the
node is seeded as before, and the loss stays undetected.

## Failed attempts

None.

## Cost

A diverged node must be replaced. One optional field in `raft_state`. Speed was not measured.

## Tests

`NodeCopyTest.NodeReportsCommitThatThreeVotersHaveLost`. The reproduction stays open.
