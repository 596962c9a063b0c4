# Recovery commands hung on an archive that they did not need

## Found by

An independent model tester (backup fixes).

## Symptom

`restores/force_new_group_hangs_on_old_archive`, `restores/restore_hangs_on_archive_of_lost_region`.

## Cause

The fixes of archive identity opened further archives without a timeout.

## Fix

Both wait 5 s. `force-new-group` then warns, as it now does for an absent old archive, and `restore` treats the archive as absent.

## Failed attempts

None.

## Cost

A recorded archive that takes longer to open must be named with `--archive`.

## Tests

The reproductions.
