# Logical subscribing

**Problem.** A database could not move into TallyDB, or between groups, without stopping its writers.

## Resuming a copy

| Option | Result |
|---|---|
| One transaction for each table, as in PostgreSQL | Kept for tables without a key or with other rows. An interruption repeats the table |
| Apply the stream only to finished key ranges | Rejected. Both servers must order keys alike, which excludes most text keys |
| Keep the local rows a current subset of the source | Chosen. Only the source evaluates ranges, and a range can commit in parts |

An update of a missing row inserts it. If it changes the key and omits a TOAST value, the new key becomes a range of its own.
The first version did not refuse a local writer, whose row was then overwritten without a conflict. A table lock would end with the
worker, so the table's definition stores the copying subscription, and the analyzer refuses other writes.

## Applying during a copy

The first version applied nothing during a copy. For 2 TB, the source would keep hours of log, or invalidate the slot.

| Option | Result |
|---|---|
| A second slot for the copied tables, as in PostgreSQL | Rejected. That slot keeps the log for as long |
| Rounds of 5 s, each of which resumes the copy at a new snapshot | Chosen. The rare recovery path becomes the usual one |

## Canceling a creation

PostgreSQL completes `CREATE_REPLICATION_SLOT` after its client has gone. So a second connection ends that session and drops the slot.

## Detecting a restored source

A volume snapshot keeps PostgreSQL's system identifier and timeline. So each stream starts at the last applied commit, which must arrive
again with the same LSN and time unless the slot has confirmed it. Nothing is confirmed before that.

## Stopping the writers for a cutover

| Option | Result |
|---|---|
| Trust the operator | Rejected. One forgotten writer loses its writes |
| `default_transaction_read_only`, or revoked privileges | Rejected. Open sessions, owners and superusers escape them |
| A table lock held by the command | Rejected. It ends with the command |
| Triggers that raise an error | Chosen. They are durable, their creation waits for writers and prepares, and a subscription does not fire them |

Row triggers everywhere were the first version. A partition cannot have its own, and they prevent escrow updates, so only a split has them.
Each side stores its state in the transaction that changes its triggers. Inferring it from the subscriptions could not tell a finished
cutover from a subscription that someone had dropped. [A whole record](migration-record.md) has since replaced that state.

No marker row is needed: `pg_stat_subscription.latest_end_lsn` has the same meaning on both servers.

## Comparing online

A TallyDB subscriber pauses at the position of a source snapshot. PostgreSQL cannot, so its publisher's tables are locked until it has caught up.
The command hashes `COPY` output itself, so the result depends on no hash function or encoding of a server. That reads both databases over the network.

## Prefetching

The applier is one thread, so a ledger on disk limits it to one read at a time. Sixteen threads now read the rows of the queued messages.
They only warm the engine's caches. Filling the row cache too would save at most the 12% that cached engine reads cost the applier.

Uniform transfers over 10 million accounts, with the table files dropped from the page cache, on six cores that other processes saturated:

| Version | Transactions/s, three alternating runs |
|---|---|
| No prefetch | 4,849, 4,646, 4,536 |
| Prefetch when a chunk arrives (backlogs a third as long) | 9,065, 12,366, 8,593. The first 4 MiB arrive before any table is described |
| Prefetch when the applier takes an earlier chunk | 15,395, 11,588, 14,882 |

With cached rows, the applier's 14.8 µs per transfer on those cores were 30% locks and lookups, 17% the commit, and otherwise flat.
The sender needed 2.6 µs.

## The copy's limit

In a resumed round, locks and duplicate lookups were 49% of a worker's time, and releasing the locks 11%. Each key was looked up twice, and now once;
that gain was not measured by itself. Skipping the lookup was rejected: a local type can map two source keys to one, and a row would be lost without an error.

## Planted bugs

`tests/logical_replication/planted_bugs.toml` has three bugs of the subscriber and two of the sender. The fault tests detected all five at their first run.
An independent model tester (audit) found one defect: PostgreSQL describes a partition that it publishes through its root, and the applier required that table.

## Not built

| Item | Reason |
|---|---|
| `pg_current_snapshot` | Debezium's read-only incremental snapshot compares it with the stream's 32-bit transaction ids. Those derive from the LSN and wrap every 4,096 entries, and differ from `pg_current_xact_id`. It needs a stored, dense commit counter. Without one, the function would give wrong windows, so it fails with 0A000 |
| One decoder for the sender and `log dump` | They share the record reader and the row codec. Above that, `log dump` needs the mutations of every table, of prepares and of earlier releases, and the sender needs change lists |
| Parallel apply | A mechanism for dependencies between transactions, while one thread is near the target with cached rows |
