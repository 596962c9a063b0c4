# `restore` refuses a stopped voter that changed to the shared repository

## Found by

An independent model tester (restores).

## Symptom

A voter changes to the shared repository between two backups, and is down during the second. `restore` reports that it uses none of the available archives.

## Cause

`HasKeptArchive` compares the last progress record of the voter with the older path that `backup` has copied from the first backup.

## Fix

The comparison is omitted if the restore has opened the archive with the copied path and id. It then reads both archives, so their order does not matter.
The bug is open if the former archive is not available.

## Failed attempts

None was implemented for the open case. A backup does not record when the voter reported the copied path, so the absent archive can be the newer one.

## Cost

None. Without the former archive, the restore still needs `--archive`.

## Tests

`restores/restore_refuses_stopped_voter_after_archive_change`, and `restores/restore_requires_former_archive_of_stopped_voter` for the open case.
