# force-new-group ignored the repositories that appended entries register

## Found by

An independent model tester (restores and forced groups).

## Symptom

With `--append-log`, the new group had 0 of 10 archived payments, or a repository got no fork record and no warning.

## Cause

The search ran once, before the appends.

## Fix

After each append the command reads the registry again. A new path repeats the search and the append; a new path or membership repeats the checks for a running group. An unconditional second search was rejected: beside a running group, a drill would never have the newest log.

## Tests

`backup/force_new_group_omits_archive_of_appended_log`, `backup/force_new_group_ignores_repository_of_appended_log`.
