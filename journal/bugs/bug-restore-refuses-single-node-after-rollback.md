# `restore` refused a single node that had returned to release 0.1.0

## Found by

The long tests.

## Symptom

A single node ran the current release, returned to release 0.1.0 and took a backup. `restore` reported that it uses none of the available archives.

## Cause

The [fix for outdated progress records](bug-restore-accepts-outdated-progress-record.md) requires a record after the backup, and release 0.1.0 writes none.
The exception for a single node of that release applied only to an archive without any record.

## Fix

The exception also applies if the node's own progress record is the only record, and the membership has not changed since the backup.
The archive must still reach the backup's end index.

## Failed attempts

None.

## Cost

As for any single node of release 0.1.0, `restore` cannot detect that the node changed its archive after the backup.

## Tests

`tests/backup/test_archive_identity.py::test_repository_is_shared_with_an_earlier_release[0.1.0]`.
