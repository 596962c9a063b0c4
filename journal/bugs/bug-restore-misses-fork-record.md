# restore returned the history that force-new-group had abandoned

## Found by

An independent model tester (operator's tools).

## Symptom

Twice `restore` of the old repository exited with 0: if the founder's archive was never registered, and if the founder had joined after the newest backup.

## Cause

The fork record went only to the founder's own archive. `HasGroupContinued` took a backup that omits the founder for a later one, although it ended before the fork.

## Fix

The record goes to every archive and repository that the founder's engine and log register, also if it has no archive, and the command names those that it cannot write. A later backup must end
after the fork. `restore` also obeys the records that [the search for later commits](../decisions/later-commit-search.md) finds.

## Cost

None.

## Tests

`backup/restore_misses_group_forced_from_replacement`, `backup/restore_ignores_fork_by_later_member`, `test_survivor_behind_a_backup_is_forced_only_by_an_option`.
