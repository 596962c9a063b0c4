# A reader of `pg_sequences` leaves both sides fenced

## Found by

An independent model tester (migration).

## Symptom

The cutover failed after its commit point, and so did every command until the reader ended.

## Cause

The activation's `ALTER SEQUENCE` needs a lock that no earlier step had taken.

## Fix

A second session of the target takes the locks before the commit point, and commits the activation after it. The first session cannot, because it must drop the subscription in between. After a killed command, a reader can still delay the repetition, which prints its process id.

## Cost

One more connection.

## Tests

`migration/sequence_reader_leaves_both_sides_fenced`.
