# `restore` of a copied repository omits the original that a voter still uses

## Found by

An independent model tester (restores).

## Symptom

Two voters change to a copy of the shared repository and take a backup while the third is down. That voter restarts with the original while the copy is unmounted. `restore` exits with 0 without the later commits. `--archive` restores them.

## Cause

`HasKeptArchive` accepts the copied progress record, and does not require that the restore reads the archive that the record names.

## Fix

The restore fails if the archive that the record names is available and is not among those that it reads. An original that is not available
looks like a moved repository, and is not detected.

## Failed attempts

None.

## Cost

A copy beside its original needs `--archive` if a voter has been down since before the newest backup.

## Tests

`restores/restore_omits_original_archive_of_stopped_voter`, and `restores/restore_omits_original_archive_of_stopped_majority`, which needs no unmounted volume.
`restores/restore_omits_unavailable_original_archive` is open.
