# A backup recorded that a voter that did not answer had no archive

## Found by

An independent model tester (runbooks).

## Symptom

The only voter with an archive was down during the backup, and archived later commits. `restore` exited with 0 without them.

## Cause

If no member reported an archive, `backup` marked the archives of all members as known.

## Fix

The archive of a member that does not answer stays unknown, so a restore without a target or `--archive` fails.

## Failed attempts

None.

## Cost

In a group without archives, the restore of a backup during which a voter was down needs the `--to-index` of the hint.

## Tests

`restores/restore_omits_archive_of_only_archiving_voter`.
