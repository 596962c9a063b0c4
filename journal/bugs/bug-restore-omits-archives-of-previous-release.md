# A restore omitted the archives of voters of release 0.2.0

## Found by

A model that read the code.

## Symptom

`restore` exited with 0 without archived commits. In `restores/restore_omits_later_archives_of_previous_release`, those voters got their archives
after the newest backup. In `restores/restore_omits_voter_archives_of_previous_release`, release 0.2.0 wrote the backup and every archive.

## Cause

That release does not serve the call with which an archiver [observes the other members](bug-archives-enabled-after-backup.md), and records no
members in a backup or a progress record.

## Fix

Until the finalization, the observer falls back to `describe_repository`, which reports a path. A restore then requires an archive with that
voter's progress record.

In the second case, the restore takes the voters from the last membership entry in the archive, and requires each one's progress record. It fails
if that entry or a later one is missing. Release 0.1.0 writes no such record, so its voters are no longer exempt, except for a single node.

## Failed attempts

The second case was first left open, because a group in which only one node archives leaves the same repository. That group is now refused too.

## Cost

Until the finalization, a second small request in each archive interval to each member that does not serve the first. Not measured.
A restore of an earlier release's backup can read the whole archive once more. It needs `--archive` or `--to-index` if the group had no archive, if
the membership entry has expired, or if several nodes ran release 0.1.0.

## Tests

Both reproductions, `restores/restore_omits_voter_archives_of_first_release`, and `restores/restore_reads_shared_archive_of_previous_release`,
which must succeed without an option.
