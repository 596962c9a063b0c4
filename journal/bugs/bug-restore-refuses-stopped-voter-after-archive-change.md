# `restore` refuses a stopped voter that changed to the shared repository

## Found by

An independent model tester (restores).

## Symptom

A voter changes to the shared repository between two backups, and is down during the second. `restore` reports that it uses none of the available archives.

## Cause

The repository [cannot show that the voter has stayed down](bug-restore-omits-unobserved-archive-of-restarted-voter.md).

## Fix

The bug is open. `--archive` restores all commits.

## Failed attempts

Accepting the voter when the restore reads both archives was undone: an independent model tester showed that it could omit a third archive silently. A backup does not record when the voter reported the copied path, so the absent archive can be the newer one.

## Cost

None.

## Tests

`restores/restore_refuses_stopped_voter_after_archive_change`, and `restores/restore_requires_former_archive_of_stopped_voter` without the former archive.
`restores/restore_with_archive_option_accepts_stopped_voter` checks the refusal and the recovery with `--archive`.
