# Behind a pool, a replica omits the client's own write

## Found by

An independent model tester (clients).

## Symptom

The documented wait for `tallydb_last_commit_index()` ended at once, and the replica returned the old balance.

## Cause

The function returned the index of the server session's last commit, and the pooler had given the client another session. The server cannot tell that from a client that asks for its own commit.

## Fix

It returns at least the index of the statement's snapshot, which covers every acknowledged commit. The exact index, which the checkers of the fault tests need, is `tallydb_session_commit_index()`.

## Cost

A program that needs the exact index must use the new name. The call confirms its read like a query.

## Tests

`protocol/pooled_commit_index_gives_stale_replica_read`.
