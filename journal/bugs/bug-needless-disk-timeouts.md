# A long queue or a paused machine counts as a hung disk

## Found by

An independent model tester (consensus).

## Symptom

A working primary steps down with "the commit pipeline has made no progress": `consensus/shared_slow_network_deposes_primary`,
`consensus/machine_stall_deposes_primary`.

## Cause

`ReplicationDriver::CheckDiskTimeout` used the age of the oldest entry, which includes its time in the queue and any time in which
the process did not run.

## Fix

The age excludes the wait for the limit of in-flight entries. After a late timer, the check waits as long as the timer was
late, up to one disk timeout. Further pauses do not extend that wait for the same stall.

## Failed attempts

Requiring that nothing was published for the timeout [kept slow primaries](bug-slow-pipeline-keeps-primary-role.md).

## Cost

After a pause, a hung disk is detected up to one disk timeout later. The handover to a faster replica does not wait for it.

## Tests

`HandoverTest.LongQueueThatAdvancesCausesNoElection`, `HandoverTest.PausesOfAllProcessesCauseNoElection`, and the reproductions.
