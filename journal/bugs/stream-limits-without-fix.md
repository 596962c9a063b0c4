# Reported limits of streams that stay

An independent model tester (history) listed these from the manual and the journal.

| Report | Verdict |
|---|---|
| A stream fails with 42704 at a write that precedes its publications, and where one was dropped or renamed | PostgreSQL 15 fails at a write under a missing publication too. Continuing would omit rows, which have no change list |
| Debezium's slot must be dropped if its first snapshot is interrupted, because it then requests a position that the slot has not sent | That request equals one from an abandoned history, so accepting it would turn a clear error into missing rows. `pg_replication_slot_advance` accepts the position. Telling them apart needs an LSN that identifies its history, which is a new feature |
| After a widening to `timestamptz`, the earlier texts of `log dump` have no offset | They were right for the type of their time, and denote the same instants in UTC. PostgreSQL also sends no rows for a change of a type |
| Dropping a primary key stops `log dump --follow` | The rows get another identity, which the consumer lacks. The stop loses nothing; continuing needs the stream to send a table again, which is a new feature |
| `check_history.py --variants unique_id,partitioned` once starved its change stream | Not reproduced in one run at a load average of 55 on 32 cores. Its consumer is killed every 2 to 10 s and discards what follows its last token, so it cannot pass a transaction that takes it longer to parse |
| A published upsert of 500 MB took 9 minutes on the simulated disk | Not reproduced on a real disk with one node: 21.6 s with a publication and 7.5 s without, in one run each on a loaded machine. The fault test was not repeated at that size |
| A subscription's copy waits for every prepared transaction of a PostgreSQL source | PostgreSQL creates no slot, and so no snapshot at a position of the stream, until each transaction that was open has ended. Its own subscriptions wait too. Nothing is lost, and the copy begins after the decision |
| A role with `REPLICATION` reads every publication without privileges on its tables | PostgreSQL has the same rule, and its subscribers rely on it. Only a superuser gives that attribute |
