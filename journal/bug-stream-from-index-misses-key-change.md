# A stream from `--from-index` passes an earlier release's change of a key

## Found by

An independent model tester (change stream fixes).

## Symptom

The stream deletes `1.5` after an earlier one has put `1.50`, and does not fail.

## Cause

The follower has only the snapshot's definition, and does not read the earlier one from the retained log.

## Fix

Open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`restores/stream_from_index_misses_key_change` is open.
