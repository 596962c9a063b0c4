# A stream cannot continue at a key change that also drops a column

## Found by

An independent model tester (change stream fixes).

## Symptom

The documented `--ignore-history`, with the reported index as `--from-index`, fails with the same error.

## Cause

The table history then has the earlier definition, and `CheckCommittedDefinitions` also checks the first entry.

## Fix

The follower accepts a key change in the entry at `--from-index`, also when it resumes from that entry's token.

## Failed attempts

None was made.

## Cost

A consumer that names that index for another reason gets no error.

## Tests

`restores/stream_cannot_skip_key_change`.
