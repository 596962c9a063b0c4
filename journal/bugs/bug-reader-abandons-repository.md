# Reader credentials could abandon a repository

## Found by

A model's review of the journal.

## Symptom

`backup --create` by a reader, at the path of an unmounted repository, released the nodes' new archive. A restore of the former repository then ended early.

## Cause

The registry has one row for each path, which the new backup replaced.

## Fix

From group format 5 such a registration needs a flag that a reader cannot send, and the command exits with 1. A reader's new repository that releases no archive is still accepted.
The primary cannot see a backup host's files, so a modified client that claims the id of the former repository is not detected.

## Cost

None.

## Tests

`test_reader_cannot_abandon_a_repository_with_a_new_one_at_its_path`.
