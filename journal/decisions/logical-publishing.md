# Logical publishing

**Problem.** No standard change consumer could connect, so there was no online way from TallyDB back to PostgreSQL.

## What is logged

| Option | Result |
|---|---|
| Decode the existing mutation lists | Rejected. They are sorted final images without old rows, so a swap of unique values cannot be applied |
| Store every change as an engine row | Not built. It needs no log retention, but adds an engine write and a deletion to each commit |
| A change list in the commit record | Chosen. Without a publication, a write costs one test of a flag |

A list above 128 KiB spills, and is committed as segment rows in the transaction's own write set. Separate commits for the segments would
have needed a collector for those of aborted transactions. The write set makes them atomic with a prepare, a seed and a rollback. The cost
is a second spill of a large list, because a segment must survive a rollback to a savepoint that precedes its write.

## Positions

The plan was a message counter that each commit group stores in a row, with a clock-derived gap between epochs to detect a restored
volume. The LSN is instead computed from the log index, so the sequencer counts nothing and every snapshot knows its LSN. 44 bits of index
last 55 years at 10,000 entries per second.

Such LSNs repeat after a group returns to a volume snapshot. So a sender commits the slot's `sent_limit_lsn` before it passes it. The
restored slot has the old limit, and refuses the consumer's position however much is written afterwards. That needs no clock. It costs one
commit per batch of a sender, at most about 100 per second, and a replica cannot send without a primary.

One LSN for each segment would have been simpler, but consumers resume by comparing the LSNs of single changes. Changes in segments
therefore take the unused upper halves of the preceding entries' ranges.

## Catalog history

Each DDL commit stores the previous definitions under its log position, which only the sequencer knows. Keying them by the published index
at the time of the statement does not work: a prepared DDL transaction commits arbitrarily later. Writing them only while a publication
exists does not work either: a table can be dropped after its publication, while a slot still precedes both.

## Writers that predate a publication

A `SHARE` lock in `CREATE PUBLICATION` would exclude them, but could deadlock with transfers, or stop them behind an open prepare. Slot
creation waits for them instead. It waits for every prepare that has written a published table, because a prepare does not store whether
its list is complete.

The wait for each table first covered every transaction that had begun until then, so the waits of busy tables added up. On a starved machine, a long test with six tables reached the
10 s limit of a creation through a replica. A transaction that begins after the catalog was read lists all its changes, so all tables now share that cutoff time.
That was not the whole cause: the test failed again, and there single transactions lasted over 5 s. A replica now repeats its request until its session's `lock_timeout`.

## Wrong guesses

- `WriteRules::is_published` was set only by the analyzer. The executor assembles the rules of a partition itself, so no partition was
  published. The test of partitions found it.
- New built-in functions shift the OIDs of the others, which are assigned by name and can be stored. They are now numbered last.

The throughput of a sender and the cost of a publication for the main job have not been measured.
