# force-new-group discarded commits that the archive held

## Found by

An independent model tester (leads of earlier reviews).

## Symptom

A lagging survivor founded a group with 1 of 10 payments, and `restore` then refused the archive that had all.

## Cause

The command never compared the log with a repository.

## Fix

It appends the entries of registered archives that continue the log, and refuses if [the search for later commits](../decisions/later-commit-search.md) still finds later ones. It truncates only an unapplied tail in the epoch of the last shared entry: after a return to a
volume snapshot, the archive can be the abandoned side. The node's epoch is raised before each append, so a refused node can rejoin.

## Failed attempts

The first fix ordered two histories by the times of their last entries, on the guess that an uncommitted tail is older than the successor's commits. A primary that resumes from a pause
logs a newer one, which an independent model tester showed (`backup/force_new_group_takes_archive_for_abandoned`). A higher epoch now always counts as later.

## Cost

The command reads the log after the engine's durable point once more.

## Tests

`backup/force_new_group_discards_archived_commits`, and three tests of survivors in `tests/backup/test_later_commits.py`.
