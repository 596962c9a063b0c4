# A partition leaves a copy's snapshots on PostgreSQL

**Found by** an independent model tester (clients).

**Symptom.** After a partition of 7 s, the sessions of an interrupted copy stayed in their transactions, stopped `VACUUM` and blocked DDL.

**Cause.** The subscriber had closed its sockets during the partition, and PostgreSQL's default keepalive begins after two hours.

**Fix.** Each connection to PostgreSQL sets the server's keepalive, as `migrate` already did, so such a session ends after about 20 s.

**Cost.** One round trip for each connection.

**Test.** `subscriptions/partition_leaves_snapshots_on_postgresql`.
