# A damaged voter blocks a group whose voters have all moved

## Found by

An independent model tester (review of the fixes for node copies).

## Symptom

All four voters ran at new addresses, and one had a damaged log or vote. No primary was elected
(`consensus/damaged_voter_blocks_moved_group`, `consensus/lost_vote_blocks_four_moved_voters`). A regression of [the fix for running
copies](bug-running-copy.md).

## Cause

Moved voters needed every vote. The damaged voter asked the old addresses for the permission to discard its files, and without its vote it
also waited for a primary.

## Fix

Peers report the addresses at which they hear the members. Among four or more voters, a damaged one starts once all others have intact logs,
and its response in the epoch replaces its vote and acknowledgements in `Quorum::DiscountMovedVoters`. The others share two voters with
every majority, so one copy is harmless.

**Open:** two or three voters that have all moved, if no donor can repair the damaged one (`consensus/lost_vote_blocks_three_moved_voters`).
An intact voter can be a copy whose original has committed with the damaged one. Start the intact voters at their recorded addresses, or
follow "Lost majority". The earlier fix stays, because two primaries are worse than this outage.

No rule can end that wait, not even a comparison with the damaged voter's intact log. Let A', B and C run at new addresses with equal logs of epoch 1, and C have lost its vote:

| Run | History |
|---|---|
| 1 | A' is A, which has moved |
| 2 | A' is a copy. Before C moved, the original A won epoch 5 with C's vote, wrote its first entry, and was cut off |

The three disks are identical in both runs. If they elect a primary, it commits in epoch 2. In run 2 the log of A is then the most recent, so
A can win a later election and replace those commits. Among four voters, a second voter remembers epoch 5.

## Failed attempts

The same exemption among three voters loses a commit in the model (`weakened/exempt_voter_among_three`).

## Cost

One optional field in a vote response. Speed was not measured.

## Tests

`NodeCopyTest.FourMovedVotersRepairLostVote`, `NodeCopyTest.ThreeMovedVotersDoNotExemptDamagedVoter`, the `node_copies` model, and the
reproductions.
