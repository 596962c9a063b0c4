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

## Verdict

A developer and a tester agree that the two reproductions contradict each other in intent, and a second developer has checked that. For the same arguments and the same entry,
one expects the delete of `1.5` without an error, and the other expects an error or the key `1.50`. Only an unrelated difference of the logs could satisfy both.
A consistent test would need a new option that names the accepted key change, or would accept the refusal, which is less strict. So the reproduction stays unchanged and open.

## Cost

None.

## Tests

`change_stream/stream_cannot_skip_key_change`.
