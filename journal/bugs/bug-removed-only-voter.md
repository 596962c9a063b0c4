# A removal deletes the record of a former only voter

## Found by

An independent model tester (review of the fixes for node copies).

## Symptom

After the founder was removed or replaced, `status` reported the tolerance of an old disk. Its copy from before the growth elected itself
and lost a commit (`consensus/readmission_drops_only_voter_record`). Also, the command that `status` advised made a founder that had become
a non-voter a voter.

## Cause

The [record](bug-former-only-voter.md) was a field of the member, and the command had to run on that member.

## Fix

`MakeNextMembership`, which every change passes, moves the record to `Membership::removed_only_voters`. Replicas send those nodes a
`GrowthNotice` even while they have a primary. `status` names all such nodes, and one assertion on the primary covers them.

## Failed attempts

None.

## Cost

Until the assertion, each replica sends one message per heartbeat interval to the removed node's address. Not measured.

## Tests

`NodeCopyTest.RemovalOfFormerOnlyVoterKeepsItsRecord`, `consensus/former_only_voter_restarts_with_group`, and the reproduction.
