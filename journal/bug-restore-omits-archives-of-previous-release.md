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

The second case stays open. Its repository is the same as that of a group of 0.2.0 in which only this node archived, and which stopped with it.
Release 0.2.0 restores that group correctly, so it must not be refused. A backup with the current release ends the risk.

## Failed attempts

None.

## Cost

Until the finalization, a second small request in each archive interval to each member that does not serve the first. Not measured.

## Tests

Both reproductions.
