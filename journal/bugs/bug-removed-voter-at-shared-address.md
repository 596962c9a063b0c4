# A removed voter at a shared address rejoins

## Found by

An independent model tester (membership).

## Symptom

A voter had moved to the address of a stopped non-voter. After `member remove`, it rejoined as a non-voter and served new commits
(`consensus/removed_voter_at_shared_address_rejoins`).

## Cause

An [earlier fix](bug-stale-membership-records.md) omitted the removal record of any voter whose address was shared, as if the other member were its successor.

## Fix

The record is omitted only if neither member has moved to that address (`is_address_reassigned`).

## Failed attempts

None.

## Cost

None known. Speed: not measured.

## Tests

The reproduction and `MembershipChangeTest.RemovedVoterAtAddressOfStoppedNonVoterDoesNotRejoin`.
