# `restore` omits the new archive of a single node of release 0.1.0

## Found by

An independent model tester (restores).

## Symptom

A single node returns to release 0.1.0, takes a backup and changes its archive. `restore` exits with 0 without the later commits. `--archive` restores them.

## Cause

Release 0.1.0 writes no successor record, and `CheckVotersAfterBackup` accepts the archive of a single node of that release.

## Fix

As for every other voter, the archive must have an entry after the backup. A change of the archive after such an entry
[remains undetected](bug-restore-omits-unrecorded-archive-change.md).

## Failed attempts

Requiring a progress record after the backup also [refused complete archives](bug-restore-refuses-single-node-after-rollback.md).

## Cost

A backup of release 0.1.0 without a later archived entry needs `--archive` or `--to-index`.

## Tests

`restores/restore_omits_archive_changed_after_rollback`.
