# A replaced fleet node keeps a removed setting, or copies a refused file

## Found by

An independent model tester (access).

## Symptom

`audit_log = "off"` stayed on one node after every machine had reloaded. An invalid `pg_hba.conf` on one member kept the replacement from starting. No release had this bug.

## Cause

The copied lines lost the comment that marks them as the topology's, and the member sent its files even if it had refused them.

## Fix

The reply names the topology's settings. A member whose last reload has failed refuses the request, and the next one is asked.

## Cost

If the last reload has failed on every member, a new node waits until one succeeds.

## Tests

`access/replaced_fleet_node_keeps_removed_setting`.
