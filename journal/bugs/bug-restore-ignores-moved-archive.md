# A restore omitted the archive to which a voter of release 0.2.0 had moved

## Found by

An independent model tester (review of the operator fixes).

## Symptom

Voters of release 0.2.0 changed `log_archive_directory` after the newest backup. `restore` exited with 0 without the commits in the new
archive, although an upgraded voter had recorded its path.

## Cause

That release writes no successor record. The restore ignored observations of a member for which the backup records a path, and accepted
the member's outdated progress record.

## Fix

It opens an observed archive that differs from the recorded one. For every voter, it fails unless it has read the last observed archive.
If no node of the current release observed the change, nothing records it: the manual requires a backup after the change.

## Failed attempts

None.

## Cost

In a group with voters of release 0.2.0, a restore can need `--archive` if an observed path does not exist on its machine.

## Tests

`restores/restore_ignores_moved_archive_of_previous_release`.
