# A primary with low bandwidth or slow engine writes keeps its role

## Found by

An independent model tester of the fixes for primary health and elections.

## Symptom

Commits take 5 to 15 s although the other voters are fast: `consensus/primary_with_slow_link_keeps_role`,
`consensus/primary_with_slow_engine_writes_keeps_role`. No release had this bug.

## Cause

The fix of [needless disk timeouts](bug-needless-disk-timeouts.md) restarted the timeout at every publication. `HandoverPolicy`
measures neither bandwidth nor engine writes.

## Fix

The timeout applies to each entry again. It excludes the wait for the limit of eight in-flight entries, which grows with the load,
and for the publication of earlier epochs. The allowance of two local log writes stays, because [elections on slow
disks](bug-slow-disks-prevent-election.md) need it.

## Failed attempts

None. A hold-down was rejected: a slow node that regained the role within it would keep the role.

## Cost

As in 0.2.0, a saturated shared network deposes each primary if eight entries need more than `disk_timeout_ms`; by calculation,
below about 60 Mbit/s. [A comparison of the bandwidths](bug-saturated-network-deposes-primary.md) fixed that later.

## Tests

`HandoverTest.PrimaryResignsIfEntriesExceedDiskTimeoutWhileOthersArePublished`, and the reproductions.
