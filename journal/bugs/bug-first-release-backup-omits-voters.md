# A restore of a 0.1.0 backup omitted the archives of upgraded voters

## Found by

An independent model tester (upgrades from both releases).

## Symptom

Before the finalization, `restore` exited with 0 without the commits in the other voters' own archives:
`restores/restore_of_first_release_backup_omits_voters`.

## Cause

The check of the voters' archives was skipped for a backup of 0.1.0, because a voter of that release writes no progress record.

## Fix

It covers each voter that has identified its archive to an archiver, which shows that it runs the current release.

## Failed attempts

None.

## Cost

A voter that still runs 0.1.0 or 0.2.0 is not checked.

## Tests

The reproduction.
