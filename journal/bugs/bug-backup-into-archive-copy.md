# A backup took a copy of the archive for the archive

## Found by

An independent model tester (backup fixes).

## Symptom

`restores/backup_takes_repository_copy_for_archive`: `restore` exited with 0 without the later commits.

## Cause

A copy from an idle period has the archive's id and last index.

## Fix

`backup` creates a file with a random name, and asks the node whether its archive has it. A restore also refuses such a copy at the archive's path,
unless it has later entries. A node of release 0.2.0, or one whose archive is unavailable, is still judged by the path.

## Failed attempts

None.

## Cost

One temporary file for each backup.

## Tests

The reproduction, and `test_restore_refuses_a_copy_at_the_path_of_the_archive`.
