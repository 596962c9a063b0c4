# A resumed stream refuses a line that it has printed

## Found by

An independent model tester (reconciliation and change stream fixes).

## Symptom

A stream passes a key change of an empty table by release 0.2.0, but `--resume` with the token of that line fails.

## Cause

Since [an earlier fix](bug-previous-release-token-disables-key-check.md), a current token without printed modifiers is treated as a token of 0.2.0.

## Fix

The token of an entry with a key change always has its second part, which says that the stream has accepted the change.

## Failed attempts

None.

## Cost

None.

## Tests

`change_stream/resumed_stream_refuses_printed_line`.
