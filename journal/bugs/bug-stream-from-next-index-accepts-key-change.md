# A stream that continues at the next index accepts a key change

## Found by

An independent model tester (reconciliation and change stream fixes).

## Symptom

If the entry at `--from-index` is a key change of release 0.2.0, the stream reports nothing. It deletes the key `1.5` of a row that it has put as `1.50`.

## Cause

Since [an earlier fix](bug-stream-cannot-skip-key-change.md), `StartStream` accepts a key change at every `--from-index`.

## Fix

The follower accepts a key change only in the entry of a resume token, which has passed the check.

## Failed attempts

None was made.

## Cost

[No option](bug-stream-cannot-skip-key-change.md) passes that entry.

## Tests

`restores/stream_from_next_index_accepts_key_change`.
