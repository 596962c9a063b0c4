# A past stall of the replicas prevents a handover

## Found by

An independent model tester of the fixes for primary health and elections.

## Symptom

For 25 s after the replicas' reads have recovered, a primary with a full disk keeps its role:
`consensus/past_read_stall_prevents_handover`. A short engine overload had the same effect, also on a slow primary. No release had
this bug.

## Cause

A recovered node reported `kMarginal`, like one with little disk space.

## Fix

It reports the new fitness `kRecovering`. A primary that is slow or low on disk space accepts such a voter, but prefers a fit one.
A blocked or overloaded primary treats it as marginal.

## Failed attempts

None. Removing the penalty was rejected, because a shared overload would then move the role.

## Cost

One new value in a peer message. Release 0.2.0 only compares the value with `kFit`, so such a primary still waits.

## Tests

`HandoverTest.FullDiskIsHandedOverToReplicaThatWasBlockedRecently`,
`HandoverTest.SlowPrimaryHandsOverToReplicaThatWasOverloadedRecently`, and the reproduction.
