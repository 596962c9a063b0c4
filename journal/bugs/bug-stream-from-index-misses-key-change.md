# A stream from `--from-index` passes an earlier release's change of a key

## Found by

An independent model tester (change stream fixes).

## Symptom

The stream deletes `1.5` after an earlier one has put `1.50`, and does not fail.

## Cause

The follower has only the snapshot's definition, and does not read the earlier one from the retained log.

## Fix

At the first definition of a `numeric` or `bpchar` key without a modifier, a follower with unknown keys takes the earlier definitions from the retained log.
If the node has purged the earlier definition, it has no record of the modifier, and the change still passes.

## Failed attempts

None was built for a purged definition. The entry equals that of any other change of a table whose key never had a modifier, so a refusal would stop those streams too.

## Cost

At most one read of the retained log for each start of the follower.

## Tests

`restores/stream_from_index_misses_key_change`. `restores/stream_misses_key_change_of_purged_definition` is open.
