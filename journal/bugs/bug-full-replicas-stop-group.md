# Two full replicas stopped the group

## Found by

An independent model tester (disks and memory).

## Symptom

Two of four volumes had less free space than the others. No commit got 53100, both replicas filled up, and the group had no primary for reads or `DROP TABLE`.

## Cause

The sequencer considered only the primary's space, and the role moves to a voter that has space.

## Fix

Each append response carries a `DiskSpaceLevel`. The primary applies a responding voter's level if the responding voters with more space are no majority.
A replica before 0.3.0 reports none; its `fitness` does not distinguish low space from a blocked thread.

## Failed attempts

None.

## Cost

Commits also fail with 53100 while one of four voters is down and another is low on space. One optional field.

## Tests

`PipelineTest.RefusesCommitsWhileTheMajorityNeedsAReplicaWithLowSpace`, `storage/full_replicas_stop_group`.
