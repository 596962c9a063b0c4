# fleet start refused machines with their own archive volume after force-new-group

## Found by

An independent model tester (restores and forced groups).

## Symptom

After the runbook, the group stayed at one voter.

## Cause

The new group's repository existed only on the survivor's volume, and the others held that of another group.

## Fix

The forced group's `group.pem`, which the runbook copies to each machine, names the old group. `fleet start` creates the new repository inside a repository of exactly that group. Doing so for every restored or forced group was rejected, because it would accept a wrong volume.

## Tests

`backup/fleet_start_refuses_machines_after_forced_group`.
