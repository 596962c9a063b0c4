# A saturated shared network deposed each primary

## Found by

The cost of [an earlier fix](bug-slow-pipeline-keeps-primary-role.md).

## Symptom

On a shared network of 20 Mbit/s, 64 writers of 500 KB rows caused eight elections in 45 s, with 21 commits and 315 lost connections.

## Cause

The eight entries in flight need more than `disk_timeout_ms`. A primary whose own link is slow sees the same, and must step down.

## Fix

Once an entry has waited for the network for an election timeout, the replicas time a transfer among themselves. Unless one is four times faster than the primary, each delivery of entries counts as progress. See [the decision](../decisions/load-or-fault.md).

## Failed attempts

None was built. Fewer entries in flight would also keep a primary with a slow link.

## Cost

New peer fields in group format 5. Each replica sends 1 MiB for at most a tenth of the time, and only beside such a backlog. A network that cannot deliver one entry to a majority within `disk_timeout_ms` still deposes the primary.

## Tests

`shared_20_mbit_network_deposes_primary.py` and its converse `primary_with_slow_link_keeps_role.py`; `HandoverTest.SaturatedSharedNetworkCausesNoElection` and `PrimaryResignsIfOnlyItsOwnLinkIsSaturated`.

Open, and expected to fail: `replication/slow_network_deposes_primary_of_wide_entry` has one row of 7.5 MB on 20 Mbit/s.

Open, and expected to fail: `replication/unfinalized_saturated_network_deposes_primary` had eight elections before `upgrade finalize`, and none after it.
