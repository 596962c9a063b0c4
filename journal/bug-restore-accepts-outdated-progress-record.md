# A restore accepted a voter that had left the archive before the backup

## Found by

An independent model tester (runbooks).

## Symptom

Voters changed or cleared `log_archive_directory` before the newest backup. `restore` exited with 0 without the commits in their later archive.

## Cause

Any progress record of a voter counted as proof that the restore reads its archive, whatever its index.

## Fix

The record must be after the backup's end index. Each backup registers itself with an entry, so a running voter passes that index in an idle group too.
An earlier record counts only for a voter of the current release that did not answer during the backup, and that no node has observed with another archive.
Such a voter writes a successor record after a change.

## Failed attempts

The first fix lacked that exception, and refused a shared archive while one voter was down:
`tests/faults/test_bulk_loads.py::test_compressed_prepare_survives_a_seed_and_a_restore` failed.

A record at the end index is not sufficient: a voter that leaves the archive of an idle group has one.

## Cost

A restore needs `--archive` if a voter of release 0.2.0 has stored no record since the backup: it stayed down, or crashed within a second.
That applies to a voter of any release if release 0.2.0 took the backup.
Such a shared repository can have every commit, and `restore` accepted it before the fix if the voter had any progress record.

## Tests

`restores/restore_accepts_progress_record_before_backup`, `restores/restore_accepts_voter_that_had_left_archive` and
`restores/restore_accepts_stopped_voter_with_moved_archive`.
`restores/restore_reads_shared_archive_of_previous_release` now waits for the progress records before it kills a node, because `restore` otherwise refuses.
`restores/restore_handles_previous_release_crash_after_backup` omits that wait, and requires every commit, with `--archive` after a refusal.
