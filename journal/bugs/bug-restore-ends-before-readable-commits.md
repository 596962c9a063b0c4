# restore of an abandoned repository, a replaced archive or a copy ended early

## Found by

Independent model testers (restores), in earlier releases.

## Symptom

`restore` exited with 0 although the newer repository was readable beside it.

## Cause

The restored directory has no record of what came after it.

## Fix

`restore` refuses if [the search for later commits](../decisions/later-commit-search.md) finds the newer one. That entry also shows what remains undecidable.

## Cost

The restore of a copy beside its original needs `--accept-missing-commits`.

## Tests

`backup/restore_of_abandoned_repository_ends_early`, `backup/restore_of_replaced_archive_ends_early`, `backup/restore_of_copy_reads_original`.
