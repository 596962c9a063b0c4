# A resumed stream passed an earlier release's change of a key

## Found by

An independent model tester (change stream).

## Symptom

`--resume` passed the entry at which the stream had failed, and then deleted `1.5` after a `put` of `1.50`. An uninterrupted stream also failed for a table that had never had a row.

## Cause

The check compared two definitions, and a resumed command has only the later one.

## Fix

The stream records the modifier with which it has printed the key of a `put`, formats later keys with it, and fails when a definition removes it. The resume
token carries these modifiers in an optional second part. From format version 3 the table history has them, so the token omits them,
unless DDL is prepared when the command starts.

## Failed attempts

The first version omitted them in every finalized group, and missed a change that 0.2.0 had prepared and that committed later.

## Cost

A follower that starts before `upgrade finalize`, or beside prepared DDL, has several bytes in each token for each such key column, and 0.2.0 refuses these tokens. The stream
still fails for a table whose printed rows were all deleted: it cannot count rows, because a `put` is an insert or an update.
A token of 0.2.0 has no modifiers; the upgrade already requires a new copy of a table with such a key.

## Tests

`restores/resume_token_lacks_key_modifiers`, `restores/resumed_stream_misses_key_change_of_previous_release`, `restores/stream_misses_prepared_key_change`.
`restores/stream_resumes_token_of_previous_release` checks that tokens of 0.2.0 still resume.
