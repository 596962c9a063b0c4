# The status showed a replacement as complete before it was durable

## Found by

The simulator, in seed 61862 before commit 414c314. That commit made the simulated operator wait for facts that a real one cannot see.

## Symptom

After an erasure, the status listed only the new identity. A power loss and the erasure of a second voter then left four voters without a majority, permanently.

## Cause

The status showed the newest membership, which takes effect before it is written. The power loss discarded it, and the joint membership needed three of the
four former voters.

## Fix

The status shows the joint membership, with the `leaving` voter, until the node knows that the final one is committed.

## Failed attempts

None.

## Cost

The `leaving` voter is listed for one more commit, and on a restarted node until it learns the commit index.

## Tests

`RebuildTest.SecondErasureIsSafeOnceStatusOmitsTheFirstIdentity`. The simulator again uses only the status to decide on the next disk loss.
