# `restore` of a copied repository omits the original that a voter still uses

## Found by

An independent model tester (restores).

## Symptom

Two voters change to a copy of the shared repository and take a backup while the third is down. That voter restarts with the original while the copy is unmounted. `restore` exits with 0 without the later commits. `--archive` restores them.

## Cause

`HasKeptArchive` accepts the copied progress record, and does not require that the restore reads the archive that the record names.

## Fix

[No progress record from before the backup counts](bug-restore-omits-unobserved-archive-of-restarted-voter.md).

## Failed attempts

Refusing only if the original is available missed an unmounted one, which looks like a moved repository.

## Cost

That of the linked fix.

## Tests

`restores/restore_omits_original_archive_of_stopped_voter`, `restores/restore_omits_original_archive_of_stopped_majority` and
`restores/restore_omits_unavailable_original_archive`.
