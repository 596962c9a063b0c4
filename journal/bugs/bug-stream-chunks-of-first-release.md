# The stream misnamed the rows of a large transaction of 0.1.0

## Found by

An independent model tester (change stream).

## Symptom

The rows of a large transaction that created, truncated or renamed its table appeared as `keyspace_<number>` or under the old name, and the command continued.

## Cause

Release 0.1.0 logged no definitions with a chunk. Such a chunk looks like one of a transaction without DDL.

## Fix

A follower fails before a chunk with an unknown keyspace or column. After the transaction has ended, `--resume` has its definitions from the snapshot.
A rename shows only at the commit, before which the follower fails; a flag in the resume token makes a resumed one fail too. The other dumps fail at their end.

## Failed attempts

None. Reading ahead to the commit would delay every large transaction, because a rename cannot be seen in a chunk.

## Cost

The consumer must resume or, after such a rename, start from a copy.

## Tests

`restores/stream_loses_large_load_of_first_release`, `restores/stream_resumes_large_load_of_first_release`.
