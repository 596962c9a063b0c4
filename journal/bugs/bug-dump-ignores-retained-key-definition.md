# A dump ignores the definition of a key before its range

## Found by

The author of the test for [dumps of an archive](bug-file-dump-from-index-misses-key-change.md); the manual had the limit.

## Symptom

A dump without `--follow` exits with 0 across an earlier release's removal of a key's scale, although the log or archive has the earlier definition.

## Cause

The engine or backup has only the later definition, and only the follower searched the earlier entries.

## Fix

All three kinds of dump use `EarlierKeyModifiers`.

## Failed attempts

None.

## Cost

If its range defines a `numeric` or `bpchar` key without a modifier, a dump reads the earlier log or archive once. Damage there fails the command after its output.

## Tests

`restores/dump_ignores_retained_key_definition`.
