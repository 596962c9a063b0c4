# The slow copy of a table without a key restarts repeatedly

**Found by** an independent model tester (migration).

**Symptom.** A worker applied 50 rows/s for 90 s. PostgreSQL ended its session, and each attempt failed at the same rows.

**Cause.** The [`tcp_user_timeout` of a copy](lost-subscriber-leaves-copy-on-postgresql.md) also applies to a zero window, and a slow reader opens the window only after it has consumed much of its buffers.

**Fix.** The timeout is removed. A first fix removed it only for tables that are copied in one transaction, but [those with a key](slow-copy-of-keyed-table-restarts.md) restarted too.

**Cost.** The earlier bug is open again: a lost subscriber leaves its snapshot for about 15 minutes. That ends by itself, unlike the restarts.
A fix for both needs a cursor whose batches the client reads completely, so that the window stays open. There was no time for it.

**Test.** `subscriptions/slow_copy_of_keyless_table_restarts`; open: `subscriptions/lost_subscriber_leaves_keyless_copy_on_postgresql`.
