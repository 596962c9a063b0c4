# One barrier between publications and open writers

**Problem.** A write is listed if its table is published at its statement, but a transaction is sent under the publications of its commit. Only a slot's
creation waited for the difference. Independent model testers lost commits in three orders of publication, slot and writer.

| Option | Result |
|---|---|
| List every write while a slot exists, as `wal_level = logical` does | Not built. Unpublished bulk loads would fill the retention of every slot. A 500 MB upsert took 15.9 s of CPU time with a list and 7.8 s without |
| A `SHARE` lock on the new members | Not built. It stops transfers behind the longest writer, and needs an exception for prepares |
| Log each writer's catalog version, and let the sender decide | Not built. The sender lacks catalogs from before its slot, and it could only fail, not send the rows |
| Wait for the open writers after the DDL's commit | Not built. Their partial transactions would already be in the stream |
| First have every write listed, then wait for earlier writers, then commit. Chosen | No writer waits, and each later commit is whole |

The signal is a lock that conflicts with nothing, because a lock already survives a prepare and a failover, ends with a savepoint, and lasts until its
transaction is published. A writer reads one counter and the catalog version for each row. Those functions had 0.4% of the server's samples in a loop of
single-row updates and inserts without a publication.

The statement waits where PostgreSQL's does not, and a slot's creation no longer waits for any open transaction. A subscriber creates a slot for each table
and snapshot, while members change rarely.

## Prepares

The barrier passes a prepare, which cannot add to its list. A transaction remembers the tables of its unlisted writes, and its prepare marks the others as
complete. Before, any DDL during the transaction made all of them incomplete. Only a new slot waits for an incomplete prepare, because its rows would be in
neither snapshot nor stream. Computing changes from its sorted final images was rejected for the reason in [the first design](logical-publishing.md).

## Wrong guesses

- "A writer can decide once for each statement." A statement that has not locked its partition yet is not awaited, so the test follows each lock.
- "Only tables without any publication need the wait." A transaction that has dropped a table from its one publication writes it unlisted.
- "DDL that makes a table a member locks it." `SET SCHEMA` of a partitioned table did not lock the partitions. It now takes `SHARE` on them.
- "A prepare is complete for every table that is published when it is made." Not if its own DDL published that table after a write.

`test_concurrent_publications.py` changes members, actions and identities beside open and prepared writers, and compares each stream with a later snapshot.
Release 0.4.0 fails its shortest run with an update of a missing row.
