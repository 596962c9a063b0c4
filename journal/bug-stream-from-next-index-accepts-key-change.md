# A stream that continues at the next index accepts a key change

## Found by

An independent model tester (reconciliation and change stream fixes).

## Symptom

If the entry at `--from-index` is a key change of release 0.2.0, the stream reports nothing. It deletes the key `1.5` of a row that it has put as `1.50`.

## Cause

Since [an earlier fix](bug-stream-cannot-skip-key-change.md), `StartStream` accepts a key change at every `--from-index`.

## Fix

Open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`restores/stream_from_next_index_accepts_key_change` is open.
