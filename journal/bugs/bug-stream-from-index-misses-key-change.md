# A stream from `--from-index` passes an earlier release's change of a key

## Found by

An independent model tester (change stream fixes).

## Symptom

The stream deletes `1.5` after an earlier one has put `1.50`, and does not fail.

## Cause

The follower has only the snapshot's definition, and does not read the earlier one from the retained log.

## Fix

At the first definition of a `numeric` or `bpchar` key without a modifier, a follower with unknown keys takes the earlier definitions from the retained log.
If the node has purged the earlier definition, it has no record of the modifier, so the command fails at the entry.

## Failed attempts

At first the change passed if the earlier definition was purged, because the entry equals the creation, or any other change, of a table whose key never had a modifier.
The refusal stops those streams too, but only at entries of releases before 0.3.0, and its hint says how to continue.

## Cost

At most one read of the retained log for each start of the follower.

## Tests

`restores/stream_from_index_misses_key_change` and `change_stream/stream_misses_key_change_of_purged_definition`.
