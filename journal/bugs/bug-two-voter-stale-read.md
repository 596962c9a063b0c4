# The primary of two voters answers a stale read beside its running copy

## Found by

An independent model tester (review of the fixes for node copies).

## Symptom

A copy of a paused primary ran at another address, and committed with the other voter. The original resumed and answered without that row
(`consensus/running_copy_of_two_voter_primary`).

## Cause

One of two voters intersects every majority, so the primary confirmed reads alone. That assumes one process for each identity.

## Fix

`RaftPrimary::GetConfirmedRound` needs the other voter's response.

## Failed attempts

None.

## Cost

With two voters, a read on the primary takes a round trip, and fails while the other voter is down. Not measured.

## Tests

`NodeCopyTest.PrimaryOfTwoVotersConfirmsNoReadAlone` and the reproduction.
