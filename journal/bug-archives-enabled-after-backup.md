# A restore omits archives that were first configured after the newest backup (open)

## Found by

An independent model tester (second test of the backup fixes).

## Symptom

`restore` exits with 0 without the commits that only those archives hold, and the gap metric is 0: `restores/restore_omits_archives_enabled_after_backup`.

## Cause

The backup records that these voters have no archive, and they write nothing to a repository that the restore reads.

## Fix

None. Take a backup after setting `log_archive_directory`, or name the archives with `--archive`. A fix needs a replicated record of the archive of each member.

## Failed attempts

None was built. A gap alert would not change the result of the restore, and refusing every voter without an archive would refuse groups in which one node archives.

## Cost

None.

## Tests

The reproduction, marked `open`.
