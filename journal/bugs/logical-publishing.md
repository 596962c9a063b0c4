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
Not tested: network partitions, power loss, a full disk, and Debezium.
