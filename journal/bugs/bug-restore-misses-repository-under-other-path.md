# A restore did not recognize a shared repository under another path

## Found by

An independent model tester (runbooks).

## Symptom

If the repository had moved after the newest backup, `restore` of a copy replayed the original's later entries, or failed without the original.
While voters ran release 0.2.0, it refused the repository under any other path.

## Cause

The [fix for moved archives](bug-restore-ignores-moved-archive.md) opens and requires every observed path that the backup does not record.
Nothing showed that such a path named the repository that was being restored.

## Fix

A progress record has the path and id under which its node writes it. An observation that equals those of the member's record after the backup needs no other archive.
For a record of release 0.2.0, the paths of the other records in the same archive apply.

## Failed attempts

None. An equal id is not sufficient, because a voter can have moved to a copy.

## Cost

One more path and id in each progress record. A voter of release 0.2.0 whose path no upgraded node uses still needs that path or `--archive`.

## Tests

`restores/restore_refuses_copy_of_moved_repository` and `restores/restore_refuses_shared_archive_during_upgrade`.
