# A restore omitted archives that were first configured after the newest backup

## Found by

An independent model tester (second test of the backup fixes).

## Symptom

`restore` exited with 0 without the commits that only those archives held, and the gap metric was 0:
`restores/restore_omits_archives_enabled_after_backup`.

## Cause

The backup recorded that these voters had no archive, and they wrote nothing to a repository that the restore read.

## Fix

Each archiver asks the other members for their archives in every round, and stores the answers in its progress record. A restore reads an
archive that was observed after the newest backup, and fails if a voter's is absent.

If no node writes to a recorded archive after the change, the repository equals that of a group that stopped before it
(`restores/restore_omits_archives_enabled_after_last_archiver`). A restore therefore refuses a voter without an archive if any member has one.
The backup of a group without any archive still restores only itself.

## Failed attempts

A gap alert would not change the result of the restore, and was not built.

The first fix did not follow the observations in an observed archive, as an independent model tester (query and upgrade fixes) showed with
`restores/restore_ignores_observations_of_observed_archive`.

## Cost

One small request to each member in each archive interval, and more fields in the progress record. Not measured.
A group in which only some voters archive needs `--archive` or `--to-index`.

## Tests

The three reproductions.
