# Range partitioning and online index builds

**Problem.** Retention needs `DROP` of a day's rows. A table of 365 partitions must cost a transfer little, and creating or dropping a
partition must not wait for prepared transactions on the others.

| Option | Result |
|---|---|
| Expand the table into one scan per partition, as PostgreSQL does | The plan and its locks grow with the partition count, and a prepare would lock every partition that its plan names. Not built |
| One keyspace, with the partition as a key prefix | `ATTACH` and `DETACH` would copy the rows. Not built |
| **Plan against the partitioned table, and select partitions during execution** | The planner is unchanged but for the pruning conditions. A partition is locked at its first use |

The cost of the third: a partition needs the same column positions as its parent, and the plan has the parent's triggers. So another
column order, and row triggers that differ between partitions, are refused.

A transfer of two updates and two inserted rows (pgbench, 32 clients, one node, development build on a machine with load 50, four runs of 4 s
each) took 321 to 339 µs of server CPU with a plain table, and 360 to 377 µs with 365 partitions: 89% of the rate by the medians.

DDL changes only the table that it names. At the end of the statement, `UpdatePartitions` compares the old and new definitions and repeats
the difference in each partition. This also covers what `DROP ... CASCADE` removes, which recursion in each command would have missed.

## Concurrent index builds

Release 0.1.0 committed the empty index under a lock that excludes writers, which overlapping transactions of 4 s never granted. The
build now commits a delete-only index, waits for the earlier writers, enables insertions, and waits again. Beside such transactions,
open or prepared, it takes 8.0 to 8.1 s, and the slowest `INSERT` 22 ms. Without the delete-only phase, a statement that waits for a row lock with
the old definition would leave the entry of a newer writer behind.

Two misses remain. The build waits for a prepare that stays open, because nothing adds entries at a decision. And it locks each row, so
it is as slow as [before](catalog.md#bulk-operations-are-a-miss). Writing entries without locks and removing stale ones afterwards was
rejected: the engine requires its caller to order the writes of each key.

## Wrong guess

The partitions of the plan's catalog seemed sufficient. But READ COMMITTED takes its snapshot later, so a sum could have seen half of a
transaction that also created a partition. A scan now takes its snapshot first and then reads the newest list.

## Returning the space

A dropped keyspace had only a range tombstone, and compactions read every row under it: 300 GB for a day's partition. `DeleteFilesInRange` reads
nothing, but ignores snapshots and is durable at once. So it waits for the last older snapshot and for a flush of the row that hides the keyspace.
The tombstone comes last, because its compaction would claim the files. 1.7 and 2.5 GB were each unlinked after 0.5 s; the old way was not timed.

The 89% above came from the development build. A release build keeps 99% of the rate with 365 partitions.
