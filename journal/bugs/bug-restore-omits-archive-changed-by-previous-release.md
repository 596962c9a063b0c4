# `restore` omits an archive that a node of release 0.2.0 got after the backup

## Found by

It was a known issue without a test. An independent model tester (known issues) reproduced it.

## Symptom

The only node changes `log_archive_directory` after the newest backup. `restore` exits with 0 and has 1 of 100 rows. With `--archive`, it has all.

## Cause

Release 0.2.0 writes no successor record to its former archive, and no upgraded node observes the change.

## Fix

The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`restores/restore_omits_archive_changed_by_previous_release` is open.
