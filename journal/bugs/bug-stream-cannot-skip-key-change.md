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

The two reproductions send the same command for the same log: `--from-index` with the entry of the key change, and `--ignore-history`. In one, the consumer has read the error and
rewritten its keys. In the other, it continues at its last index plus one. The command cannot tell them apart, and refuses, because the second would get wrong keys.

## Cost

None.

## Tests

`change_stream/stream_cannot_skip_key_change`.
