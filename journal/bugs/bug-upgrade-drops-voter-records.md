# An upgraded primary lacks the records of former voters

## Found by

An independent model tester (membership).

## Symptom

During a rolling upgrade, a primary of this release removed a stopped voter of three. A replica of 0.2.0 was then upgraded and promoted, and `status`
reported the tolerance of an old disk. One old disk and the removed voter lost an acknowledged commit (`consensus/upgraded_voter_forgets_former_voter`).
The record of a former only voter was lost in the same way (`consensus/upgraded_voter_forgets_former_only_voter`).

## Cause

Release 0.2.0 encodes a membership again without the fields that it does not know. A dropped record was indistinguishable from no record.

## Fix

This release sets `has_complete_voter_records`, which earlier releases drop with the records. Without it, the primary reports no tolerance, and its
later memberships lack it too, until `member add --old-copies-deleted`. The founding membership at index 1 needs no records. This also covers changes
that an earlier release made. No election or commit rule changes: an old disk that returns while `status` reports no tolerance
[can still lose commits](bug-former-voter-and-old-disk.md). The dropped records are not recovered, so such a primary sends no `GrowthNotice`.

## Failed attempts

None.

## Cost

An upgraded group with any membership entry of an earlier release after its founding, including a finalization, needs the assertion before it reports
the tolerance. One optional membership field. Speed: not measured.

## Tests

The reproductions, `MembershipChangeTest.DroppedVoterRecordsPreventOldDiskTolerance` and `FoundingMembershipNeedsNoVoterRecords`.
`consensus/finalized_group_loses_old_disk_tolerance`, marked `open`, shows the cost after a finalization.
