# A stream cannot continue at a key change that also drops a column

## Found by

An independent model tester (change stream fixes).

## Symptom

The documented `--ignore-history`, with the reported index as `--from-index`, fails with the same error.

## Cause

The table history then has the earlier definition, and `CheckCommittedDefinitions` also checks the first entry.

## Fix

The bug is open. The workaround was never released, and the manual now names only a start from a copy.

## Failed attempts

Accepting a key change in the entry at `--from-index` was undone: a consumer that named that index for another reason [got wrong keys](bug-stream-from-next-index-accepts-key-change.md).

## Cost

None.

## Tests

`restores/stream_cannot_skip_key_change`.
