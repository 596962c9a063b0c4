# A pipelined `INSERT` is confirmed before its commit

## Found by

An independent model tester (clients).

## Symptom

A driver that resolves a query at `CommandComplete` reported success, and a failover lost the row.

## Cause

When the replies of an earlier transaction were due, the whole buffer left, including the tag of an implicit transaction whose `Sync` had not committed yet. The flush at 32 KiB did the same.

## Fix

A flag became an offset: replies are due up to the last point at which PostgreSQL flushes, and only that prefix leaves. The flush at 32 KiB keeps a tag in its last 8 KiB, which is the size of PostgreSQL's buffer.
A notice that `client_min_messages` hides no longer flushes, and a `Terminate` without `Sync` gets no tag.
Retaining only the last tag was rejected: it would still send the earlier tags of the same transaction, which PostgreSQL withholds.

## Cost

The rest of the buffer is moved after a partial flush.

## Tests

`protocol/pipelined_insert_is_confirmed_before_its_commit`; `test_differential_early_replies.py`, whose three seeds all fail on release 0.4.0.
