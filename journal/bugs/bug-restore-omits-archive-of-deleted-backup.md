# restore omitted an archive that only a deleted backup listed

## Found by

An independent model tester (operator's tools).

## Symptom

After `rm -r` of a damaged newest backup, `restore` exited with 0 and 1 of 10 archived payments.

## Cause

The archive had become reachable through the list inside that backup's directory.

## Fix

Before it publishes a backup, `backup` writes a successor file for each archive that the preceding backup does not list.

## Cost

One small file for each member and new archive.

## Tests

`backup/restore_omits_archive_listed_by_deleted_backup`.
