# `restore` omits the new archive of a single node of release 0.1.0

## Found by

An independent model tester (restores).

## Symptom

A single node returns to release 0.1.0, takes a backup and changes its archive. `restore` exits with 0 without the later commits. `--archive` restores them.

## Cause

Release 0.1.0 writes no successor record, and `CheckVotersAfterBackup` accepts the archive of a single node of that release.

## Fix

The bug is open.

## Failed attempts

Requiring a progress record after the backup also [refused complete archives](bug-restore-refuses-single-node-after-rollback.md).

## Cost

None.

## Tests

`restores/restore_omits_archive_changed_after_rollback`.
