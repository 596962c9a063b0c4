# A resumed stream refuses a line that it has printed

## Found by

An independent model tester (reconciliation and change stream fixes).

## Symptom

A stream passes a key change of an empty table by release 0.2.0, but `--resume` with the token of that line fails.

## Cause

Since [an earlier fix](bug-previous-release-token-disables-key-check.md), a current token without printed modifiers is treated as a token of 0.2.0.

## Fix

Open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`restores/resumed_stream_refuses_printed_line` is open.
