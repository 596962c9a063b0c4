# Members of a forced group inherited a path inside the survivor

## Found by

An independent model tester (restores).

## Symptom

`restores/forced_group_gives_members_survivor_archive_path`.

## Cause

`force-new-group` made a relative `log_archive_directory` absolute.

## Fix

It stays relative, and a new member creates its parent directories.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction.
