# A distant node never became a voter under load

## Found by

An independent model tester (consensus).

## Symptom

With a round trip above 100 ms, a new voter stayed `joining`, and `member replace` never returned (`consensus/distant_voter_stays_joining`).

## Cause

The promotion required an acknowledgement of the commit index of the previous heartbeat.

## Fix

It requires that of one election timeout ago. A node with a longer round trip could not take part in an election either.

## Failed attempts

None.

## Cost

If the new voter is needed for a majority, commits can wait for a backlog of one election timeout instead of a tenth. Not measured.

## Tests

`MembershipChangeTest.NodeWithLongRoundTripBecomesVoterDuringCommits`; the reproduction.
