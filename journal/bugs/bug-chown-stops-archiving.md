# chown of an archive stopped archiving

## Found by

An independent model tester (operator's tools).

## Symptom

After `chown -R`, every node took its archive for a copy and waited for a backup. `status` showed nothing, and `restore` exited with 0 and 1 of 10 payments.

## Cause

The fingerprint included the change time of the `id` file.

## Fix

The first fingerprint is stored in a file whose name depends on inode numbers and creation times, so a copy does not find it. Replacing the change time with the creation time was
rejected: each stored fingerprint would have changed at the upgrade and at a return, and stopped archiving there.

`status` and `fleet status` print each node whose last round failed, or whose archive has not advanced for ten intervals and 5 s although it has entries to copy.

## Cost

One small file for each repository, and three `statx` calls and one read in each round of the archiver. Without creation times, a copy with the same three inode numbers passes for its original.

## Tests

`backup/chown_of_archive_stops_archiving`, `test_status_reports_a_stopped_archiver`.
