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

## Not built

No rate has been measured. Rows are not prefetched, and the copy takes row locks. There are no metrics; `subscription_status.h` has their values.
For `tallydb migrate`, `pause_lsn` and `SourceServer::TakeSnapshot` give equal snapshots of both sides. A statement trigger that raises an error
could stop the source's writers: its creation waits for writers and prepares, and a subscription in reverse does not fire it.
