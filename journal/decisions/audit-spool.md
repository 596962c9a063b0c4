# Audit records that survive a crash

## Problem

A record that stderr does not accept at once goes to a queue in memory. A crash lost that queue, so a committed `CREATE ROLE ... SUPERUSER` could have no record.
A blocked reader of stderr must not stop transfers.

## Options

| Option | Result |
|---|---|
| DDL waits until stderr has its record | The first plan; not built. `ALTER TABLE` would wait with its table lock, and so stop every transfer |
| The same with a timeout, after which the DDL fails | Not built. A blocked reader would then refuse an urgent `REVOKE`, tomorrow's partition and each temporary table |
| Replicate the records in the log | Not built. A failed statement has no log entry, and the node needs a position up to which stderr has them |
| Copy queued records to a file, and write them again at the next start | Chosen |

## Design

A thread of its own writes the file, so a hung data volume blocks neither an event loop nor stderr. A successful audited statement waits for that thread,
and so does the reply to its commit. The wait ends at a cancellation or step-down. Other statements never wait.

The file is truncated when stderr has every record, and rewritten when 1 MiB of it is obsolete. A restart can therefore repeat records.

An error of the file is logged, and the statement proceeds: `DROP TABLE` must work on a full volume. The file is not synced, because the records that stderr has accepted are not either.

Beyond 8 MB, the queue first dropped records: a pause of the reader lost 699 of 1,000 large ones. They now wait in a second file of up to 1 GiB, which is passed to stderr in chunks of 1 MiB.
One file for both jobs was rejected, because the spool is rewritten whole after each MiB. Letting statements wait was rejected as above.

What remains cannot be fixed without stopping statements: any finite queue must drop a record or stop its statement, and a crash while both stderr and the data volume refuse writes leaves no medium for it. Each drop is counted.

## Cost

None while stderr accepts each record at once. Otherwise an audited statement waits for one buffered write. Speed was not measured.
