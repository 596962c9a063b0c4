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
cutover from a subscription that someone had dropped.

No marker row is needed: `pg_stat_subscription.latest_end_lsn` has the same meaning on both servers.

## Comparing online

A TallyDB subscriber pauses at the position of a source snapshot. PostgreSQL cannot, so its publisher's tables are locked until it has caught up.
The command hashes `COPY` output itself, so the result depends on no hash function or encoding of a server. That reads both databases over the network.
