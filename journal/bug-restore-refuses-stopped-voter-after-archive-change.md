# `restore` refuses a stopped voter that changed to the shared repository

## Found by

An independent model tester (restores).

## Symptom

A voter changes to the shared repository between two backups, and is down during the second. `restore` reports that it uses none of the available archives.

## Cause

`HasKeptArchive` compares the last progress record of the voter with the older path that `backup` has copied from the first backup.

## Fix

The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`restores/restore_refuses_stopped_voter_after_archive_change`.
