# A restore did not know every voter's archive

## Found by

An independent model tester (backup fixes).

## Symptom

`restore` exited with 0 without archived commits: `restores/restore_omits_archives_of_later_voters`,
`restores/backup_omits_archives_of_unreachable_voters`, `recovery/restore_ends_at_archive_of_non_voter`.

## Cause

It required only the archives of voters that answered during the backup of a voter, and not their successors.

## Fix

A backup records every member. For one that does not answer, it keeps the previous backup's reference. A restore without a target needs, for each
voter of the backup and of the last replayed membership, the recorded archive and its successors, a progress record in an opened archive, or the
record that it has no archive. `--archive` or a target states what to restore instead. Archives that only release 0.1.0 wrote have no progress
records, and are exempt. If no answering member archives, and no earlier reference exists, the silent ones count as having no archive.

## Failed attempts

None.

## Cost

The restore in a second region needs `--archive`. So does one after a voter without an archive has joined, until the next backup; that refusal follows
the replay. Speed: not measured.

`recovery/other_repository_hides_archive_gap` expects that a seeded non-voter either reports its gap, or restores without `--archive`. The second is now
refused. So, as in release 0.2.0, that gap is reported until the next backup, although another member has filled it; a restart also ends that alert.

## Tests

The reproductions, and `test_restore_needs_the_successor_of_another_voter`. `recovery/seed_leaves_archive_gap` now passes `--archive`, and expects the
same rows.
