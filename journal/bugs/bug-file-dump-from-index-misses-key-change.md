# A file dump from `--from-index` passes an earlier release's change of a key

## Found by

An independent model tester (change stream fixes).

## Symptom

`log dump --data-dir --from-index` deletes `1.5` after the earlier range has put `1.50`, and exits with 0.

## Cause

Since [the check uses the printed keys](bug-resume-token-lacks-key-modifiers.md), it needs `MarkKeysUnknown`, which only the follower calls.

## Fix

A dump of a data directory or a repository calls `MarkKeysUnknown` if it starts after index 1.

## Failed attempts

None was made.

## Cost

Such a dump also fails at the change of an empty table.

## Tests

`restores/file_dump_from_index_misses_key_change` and `restores/archive_dump_from_index_misses_key_change`.
