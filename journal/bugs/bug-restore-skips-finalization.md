# A restore skipped the finalization of a backup of format 1

## Found by

An independent model tester, who checked the fixes of upgrades and storage.

## Symptom

`upgrade/restore_of_unfinalized_backup_changes_rules`: patterns, hashes and `regclass` values of 0.1.0 changed their meaning, if a later release had
taken the backup.

## Cause

`ReadDescription` took the group's format from the version of `description.2`, which is always 2.

## Fix

That file exists only beside a description of version 1, so it implies format 1.

## Failed attempts

None.

## Cost

Such a restored group needs `upgrade finalize`.

## Tests

That reproduction, and the `restored_from_new_backup` cases of `tests/backup/test_version1_definitions.py`.
