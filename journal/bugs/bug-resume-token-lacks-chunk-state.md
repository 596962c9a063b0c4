# A stream that was resumed within a large transaction of 0.1.0 checked it differently

## Found by

An independent model tester (change stream).

## Symptom

It passed a commit whose chunks had an unknown column, and failed at one that had renamed only another table.

## Cause

The resume token had neither `has_unknown_rows` nor the keyspaces of the printed chunks.

## Fix

The second part of the token has both.

## Failed attempts

None.

## Cost

A token within a large transaction is longer, and 0.2.0 refuses it.

## Tests

`restores/resume_token_lacks_chunk_state`.
