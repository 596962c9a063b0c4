# A drill of force-new-group made restore refuse the running group's backups

## Found by

An independent model tester (restores and forced groups).

## Symptom

After the documented drill on a copy of a node, `restore` refused the backup repository, also after a later backup, and named the drill's group. `repository verify` passed. Release 0.4.0 did not have this bug.

## Cause

The command had begun to write its record into every registered repository. Only the removal of the member voided it, and `verify` read only the records of archives.

## Fix

`--accept-running-group` writes no record. A record has the time of the fork, and a later registered backup voids it. `verify` and `list` read the repository's own records. See [the decision](../decisions/fork-record-time.md).

## Tests

`backup/drill_blocks_restore_of_live_group`, `test_drill_leaves_the_repository_of_the_running_group_restorable`.
