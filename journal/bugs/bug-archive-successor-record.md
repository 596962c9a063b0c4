# A former archive did not name its successor

## Found by

An independent model tester (backup fixes).

## Symptom

`restores/restore_ignores_successor_with_other_key` (exit code 0 without commits), `restores/return_to_former_archive_erases_successor` (a false
refusal).

## Cause

The reference was part of the node's progress record, which needs the former key, and which the node overwrites when it returns.

## Fix

Each successor has its own unencrypted file. A successor with another key fails the restore. After a return, the successor is read if it is available.

## Failed attempts

None.

## Cost

An encrypted repository shows the path and id of its successor.

## Tests

The reproductions.
