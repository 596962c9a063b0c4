# `repository verify` accepted a damaged `id` file

## Found by

An independent model tester (backup fixes).

## Symptom

`restores/verify_accepts_damaged_repository_id`.

## Cause

It did not read that new file.

## Fix

It reads the id of the repository and of each archive.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction.
