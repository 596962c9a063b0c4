# A removed primary commits with an old disk

## Found by

The `membership_change` model; an independent model tester (consensus) reproduced it.

## Symptom

A paused primary was removed from five voters, and `status` reported the tolerance of an old disk. One returned, and the removed node
acknowledged a commit that the group never had (`consensus/known_a6_removed_primary_commits_with_old_disk`).

## Cause

The primary added the old disk's acknowledgement to one from before the later epoch, which that disk had forgotten.

## Fix

A process's acknowledgements count only after a majority has confirmed the epoch in a round that began after the primary first saw that
process. Reads already had this rule. Three of the former five are in a later epoch, so the removed primary never completes that round.

## Failed attempts

None was built. Denying the tolerance until the removed node confirms its removal would have made every removal of a dead voter wait for an operator.

## Cost

The first commit of an epoch, and the first that needs a restarted replica, can take one more round trip. Not measured.

## Tests

`NodeCopyTest.NewProcessDoesNotCompleteAcknowledgementsFromBeforeItsStart`, `safe/remove_paused_primary` of the model, and the reproduction.
