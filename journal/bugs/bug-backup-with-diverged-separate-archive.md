# `backup` ignored that its separate archive had another history

## Found by

An independent model tester (backup fixes).

## Symptom

`restores/backup_ignores_diverged_separate_archive`: exit code 0 for a backup that `restore` refuses.

## Cause

It read only the progress records of its own repository.

## Fix

It also fails if the node reports the divergence.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction.
