# A new primary lacks the confirmation of a former voter

## Found by

An independent model tester (membership).

## Symptom

One of three voters missed the addition of a fourth, and caught up. After it failed as the primary and was replaced, `status` said that it had missed
a change, and reported no tolerance of an old disk (`consensus/stale_former_voter_record_ends_tolerance`).

## Cause

An [earlier fix](bug-former-voter-and-old-disk.md) kept a late confirmation only in the primary's `ReplicaProgress`.

## Fix

`FindAutomaticMembershipChange` commits the reduced `former_voter_sets`.

## Failed attempts

None.

## Cost

One more membership entry for each late confirmation. Speed: not measured.

## Tests

The reproduction and `MembershipChangeTest.LateConfirmationOfFormerVoterIsReplicated`.
