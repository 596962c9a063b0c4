# A transient read error let a node purge unarchived entries

## Found by

An independent model tester (backup fixes).

## Symptom

`restores/transient_read_error_purges_unarchived_log`: a permanent gap in the archive.

## Cause

The fix for a damaged log entry skipped every unreadable entry, and moved the purge limit past it.

## Fix

The purge limit stays before the first skipped entry until the archive or a backup covers all skipped ones.

## Failed attempts

None.

## Cost

With a permanently damaged entry that no member can supply, the log grows until the next backup. The gap alert asks for one.

## Tests

The reproduction.
