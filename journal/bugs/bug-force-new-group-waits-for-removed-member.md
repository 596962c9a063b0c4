# `force-new-group` waits for the archive interval of a removed member

## Found by

An independent model tester (replication and backups).

## Symptom

It announced a wait of 3,601 s for a node that had been removed while it was down. No release had this bug.

## Cause

It observes the archive for the longest interval of any progress record without an end reason.

## Fix

It skips the record of a node that is no member and has not archived the end of the survivor's log.

## Cost

None.

## Tests

`backup/force_new_group_waits_for_interval_of_removed_member`.
