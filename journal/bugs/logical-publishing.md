# Search of logical publishing

An independent model tester (publishing) read `src/sql/publication` and its parts of the commit path, and tested each guarantee of
[the manual](../../docs/logical-replication.md) on real processes.

| Find | Cause | State |
|---|---|---|
| With default settings, a consumer that paused for 320 s lost its slot | The retention for absent members overwrote the slot's hold. Every test set `log_retention_seconds`, which disables that branch | Fixed |
| The rows of a table whose creation was uncommitted during `CREATE PUBLICATION` and the slot's creation were in neither snapshot nor stream | The slot waited only for tables of the committed catalog | Fixed: it also waits for `ACCESS EXCLUSIVE` locks |
| A slot older than its publication skipped the writes in between | The sender accepted a publication of the newest catalog | Fixed: 42704 at the first such write. Requiring every publication would stop a lagging subscriber after `ADD PUBLICATION` |
| A slot creation that waits through a replica delays a shutdown to its limit of 9 s | Probably the forwarded wait, which nothing cancels | Open, without a reproduction |
| Before `upgrade finalize`, a view or check can call a new function such as `pg_wal_lsn_diff`. Release 0.3.0 starts, but that object fails with 0A000 | Only columns and type names are checked for the group format | Open, without a reproduction |

`test_stream_gaps.py` reproduces the first three. `test_random_changes.py` found nothing: 4,018 random transactions with escrow, prepares,
savepoints, partitions and rewrites ran through 9 kills and switchovers, and three consumers checked 69,139 changes against their copies.
Its second run failed by its own error: a rewrite after the snapshot correctly fails the initial copy with 40001, so it now copies again.

Also without a find: privileges, cached plans and running routines during `CREATE PUBLICATION`, a seeded and promoted sender, a switchover with
stalled consumers, write conflicts in imported snapshots, malformed commands, and rows of 60 MB.

## Second search

An independent model tester (audit) compared the messages with those of a running PostgreSQL 15, and ran a PostgreSQL 18 subscriber through faults.

| Check | Result |
|---|---|
| `tests/audit/test_published_messages.py`: 13 scripts of writes, DDL, types, identities, filters and partitions | One difference, fixed: an array of a domain had a type modifier |
| `tests/audit/test_published_faults.py`: 24 rounds of a 30 MB transaction and a power loss, partition or erased disk, beside 121,571 transfers | The subscriber had only whole transactions, matched every old row, and ended equal |
| The same with 500 MB | Incomplete. The subscriber received two such transactions, through a power loss of two nodes and of all four. The run was ended after 900 s, before its final checks. The second upsert took about 9 minutes, probably because of the simulated disk: on tmpfs, one node needs 42 s, or 36 s without a publication |
| A publication and a slot that are created during a REPEATABLE READ transaction, a lock wait, a cascade or a routine | No gap |

An escrow update was sent as if it were its transaction's last statement. So it was omitted if the same transaction then detached its partition and wrote another
published row, and it had no key if the transaction removed the replica identity. A rename, a new column, a change of the publication and `DROP TABLE` had the same cause.
DDL now first converts the transaction's reservations to exclusive writes (`test_reservation_uses_definitions_of_its_statement`).
Encoding the reservation with its earlier definitions was rejected: a reservation is cumulative, so it would include later deltas that are not published.

The creation of a slot ended at `lock_timeout`, 30 s by default, beside any open prepare. Fixed: a prepare stores the tables whose changes it has listed completely.

Not tested: a full disk, and Debezium.
