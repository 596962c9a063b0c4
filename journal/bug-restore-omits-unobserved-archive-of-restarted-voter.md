# `restore` omits the new archive of a voter that was down during the backup

## Found by

An independent model tester (restores).

## Symptom

A voter is down during the backup, and restarts with a new archive while no running node can access the shared repository. `restore` exits with 0 without the later commits. `--archive` restores them.

## Cause

`HasKeptArchive` accepts a progress record from before the backup, and no node can record the change in the repository.

## Fix

The bug is open.

## Failed attempts

Requiring a progress record after the backup also refused a complete repository whose voter had stayed down.

## Cost

None.

## Tests

`restores/restore_omits_unobserved_archive_of_restarted_voter`.
