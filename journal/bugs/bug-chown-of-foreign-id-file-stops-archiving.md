# chown still stopped an archive whose id file the node did not own

## Found by

An independent model tester (restores and forced groups).

## Symptom

The archive counted as a new one after `chown`.

## Cause

Only the owner of `id` stored the fingerprint, so that a command of root left no file that the nodes cannot read.

## Fix

A node always stores it.

## Tests

`test_archive_continues_after_chown_of_an_id_file_of_another_user`.
