# A committed address does not count after a crash

## Found by

An independent model tester (review of the fixes for node copies).

## Symptom

A voter moved, the group committed its address, and all nodes crashed. Two of three voters elected no primary
(`consensus/committed_address_is_discounted_after_crash`). A regression of [the fix for running copies](bug-running-copy.md), in no release.

## Cause

A node restarts with an earlier commit index, so its log did not show that the address was committed.

## Fix

The primary appends a second membership entry as soon as an address change commits; `has_address_change` lets any later primary do so.
`RaftLog::HasMoved` ignores the memberships before the last two. A crash between the two entries still needs every voter, or a majority that
has not moved: the survivors cannot tell whether the first one was committed.

## Failed attempts

None was built. Counting the address of the newest membership at once would let a copy and its original each complete a majority.

## Cost

One more log entry for each change of a peer address.

## Tests

`NodeCopyTest.CommittedAddressCountsAfterEveryNodeHasRestarted`, the `node_copies` model, and the reproduction.
