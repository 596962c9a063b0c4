# A healthy primary steps down for a slow preferred voter

## Found by

An independent model tester (record).

## Symptom

Clients lose their connections again and again while the disk of the preferred voter is slow:
`history/slow_preferred_voter_deposes_healthy_primary`.

## Cause

`PreferredPrimaryMonitor` tested the candidate's fitness and applied index, but not its commit delay, which a replica measures
only on request.

## Fix

The primary requests that measurement for the last three polls before an attempt. A missing value, or one for which
`HandoverPolicy` would hand over, restarts the wait.

## Failed attempts

None.

## Cost

Idle nodes rewrite their Raft state during the measurement; not measured.

## Tests

`test_preferred_voter_with_slow_disk_gets_no_handover`, `HandoverTest.ReplicaHasAcceptableDelayUnlessAnotherVoterIsMuchFaster`,
and the reproduction.
