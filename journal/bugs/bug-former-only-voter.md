# A copy of a former only voter elects itself

## Found by

The design of [old disks](../decisions/old-disks.md) recorded it; an independent model tester (consensus) reproduced it.

## Symptom

A group grew from one node, and `status` reported the tolerance of an old disk. The group restarted with a copy from before the growth, which
elected itself and acknowledged a commit that the group never had (`consensus/known_a5_former_only_voter_elects_itself`,
`consensus/status_ignores_former_only_voter`).

## Cause

The copy knows no other voter. Only a primary contacted it, and the others need longer to elect one than it waits.

## Fix

The membership records that a member was the only voter, and up to which index. Each member without a primary sends it that index every
heartbeat interval. An older copy then sets `has_lost_entries`, or steps down if it has already elected itself. `status` denies the tolerance
until the operator asserts that such copies are deleted.

**Not fixable:** a copy that no member reaches in time. Run 1: a single node stops and starts again. Run 2: it stops, is copied, grows to four
voters, and the copy starts while the others are down. Its disk and inputs are equal, and run 1 must accept commits.

The reproduction required the wrong `status` in its setup, and started all nodes at once, which is now a race. It now starts the copy first, so
that it always shows the remaining case, with the same checks.

## Failed attempts

None. A longer wait would only move the race, and would slow every start of a single node.

## Cost

A restored, forced or grown group needs one more command before `status` reports the tolerance. A group that grew under an earlier release has
no record, and the notice is sent only from format version 3. Speed was not measured.

## Tests

`NodeCopyTest.*FormerOnlyVoter*` and `consensus/status_ignores_former_only_voter`. The first reproduction stayed open until [a node detected copies of its files](../decisions/restarted-voters.md).
