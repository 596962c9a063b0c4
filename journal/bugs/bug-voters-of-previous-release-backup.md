# A restore of a 0.2.0 backup did not check the archives of the voters

## Found by

An independent model tester (second test of the backup fixes).

## Symptom

`restore` exited with 0 without the commits in other voters' own archives: `restores/restore_of_previous_release_backup_omits_voters`.

## Cause

Such a backup lists no members, so the restore knew the voters only if it replayed a membership entry.

## Fix

Each progress record lists the voters, and the restore checks those of the newest record. Archives that only 0.2.0 wrote have no such list, and remain unchecked.

## Failed attempts

None.

## Cost

Trailing varints in the progress file, which 0.2.0 ignores. Until the next backup, a restore needs `--archive` if a voter has no archive. Speed: not measured.

## Tests

The reproduction, a long test because it needs release 0.2.0.

`test_backup_before_the_finalization_records_a_separate_archive` had failed since the first check of the voters' archives: two of its voters run 0.1.0,
and nothing shows whether they have their own archives. It now expects the refusal, and then the same rows from the hint's `--to-index`, without `--archive`.
