# A restore accepted a voter that had left the archive before the backup

## Found by

An independent model tester (runbooks).

## Symptom

Voters changed or cleared `log_archive_directory` before the newest backup. `restore` exited with 0 without the commits in their later archive.

## Cause

Any progress record of a voter counted as proof that the restore reads its archive, whatever its index.

## Fix

The record must be after the backup's end index. Each backup registers itself with an entry, so a running voter passes that index in an idle group too.

## Failed attempts

An exception for a voter that was down during the backup [omitted commits](bug-restore-omits-unobserved-archive-of-restarted-voter.md).

A record at the end index is not sufficient: a voter that leaves the archive of an idle group has one.

## Cost

A restore needs `--archive` if a voter did not identify its archive during the backup and has stored no record since: it stayed down, or ran release 0.2.0
and crashed within a second.

## Tests

`restores/restore_accepts_progress_record_before_backup`, `restores/restore_accepts_voter_that_had_left_archive` and
`restores/restore_accepts_stopped_voter_with_moved_archive`.
`restores/restore_reads_shared_archive_of_previous_release` now waits for the progress records before it kills a node, because `restore` otherwise refuses.
`restores/restore_handles_previous_release_crash_after_backup` omits that wait, and requires every commit, with `--archive` after a refusal.
