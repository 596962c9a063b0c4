# Row locks that behave as PostgreSQL's

## Problem

Release 0.1.0 identified a row by its primary key, and PostgreSQL identifies it by its chain of versions. Comparisons showed
a double spend through a lateral subquery, money created by a transfer to oneself through `WITH`, cascades that deleted rows
committed after the snapshot, and four deadlocks that PostgreSQL does not have. Of the 1,377 permutations of PostgreSQL's
isolation suite, 10 had another result, 47 another error and 115 another wait.

## Row identity

| Option | Cost | Verdict |
|---|---|---|
| An identifier in each stored row | 9 bytes per row and a new row format; does not say where a moved row went | Rejected without a prototype |
| Tombstones in RocksDB | Compaction drops one that lies between two snapshots, so the result would depend on load | Rejected |
| A history of removals, kept until the oldest statement ends | Every locking scan registers itself; a bulk deletion needs unbounded memory | Rejected |
| A bounded history | An insertion under a sharded mutex per deleted row; two atomic loads per lock while nothing is deleted | Chosen |

Beyond the bound, a lost move or replacement gives 40001. A lost plain deletion does not, because every long `UPDATE` of a
queue table would then fail. Its only effect is that a row which a second transaction inserted is treated as an update.

Wrong guess: a replacement was first an entry of the history. A transaction that exchanges two keys then made both rows
vanish, because the insertion half of a move looked like the replacement of the row that had just arrived.

A version 1 prepare record has no removals. After a failover, a READ COMMITTED statement that waits for a row which such a
transaction has written under `FOR UPDATE` strength fails with 40001.

## Two rows with one key

At REPEATABLE READ a transaction can insert a key that its snapshot still has. Failing that insertion with 40001 would be
simple, but PostgreSQL accepts it. So the transaction keeps the set of such keys, and cursors return both rows. Without such a
key, the cost is one test per scan, and one snapshot read per insertion whose key may have changed.

## A write goes to the version that it tested

Running all data-modifying `WITH` queries first would have fixed the transfer to oneself, but changes which of two writes wins,
and covers no function that writes. The executor compares the transaction's write count before the lock and before the write,
and looks the key up only if they differ. Assignments that can lock run before the row's lock, as in PostgreSQL: otherwise a
client that locks accounts in order deadlocks.

Plain assignments and constraints still run after the lock. PostgreSQL evaluates them on the snapshot's version first, and can
fail there. Doing so would need a snapshot, and so a wait for publication, in each update of a busy row.

## Deferred foreign keys

0.1.0 checked at the end of the statement and deferred only the failures, which locked the parent early. Every event now waits
for the commit, and reuses the plan of the statement that queued it.

## The schedule generator

The generator avoids no known difference; `documented_differences.py` recognizes each by its symptoms, and a batch fails if
under 75% of its schedules are equal throughout. Before this work was committed, the schedules found columns that an update set
to NULL, a pruned slot of the lateral recheck, and an endless retry on a dangling index entry. Afterwards they found two older
defects. The snapshot was taken at the first read, so a statement that waited first saw later commits. Tables were locked in
the order of their identifiers, which deadlocked with a migration that locks them in the order of a query.

Of the isolation suite, 972 permutations are now equal (751 before), 242 differ only in which serializable transaction fails,
and 145 use unsupported features.

| Remaining | Count | Causes |
|---|--:|---|
| Another result | 9 | `EXPLAIN` text (2); `reltuples` (4); PostgreSQL reinterprets a computed row after a column's type changes (3) |
| Another error | 3 | An index newer than the snapshot; `NOWAIT` beside a waiter; a routine in an index predicate |
| Another wait | 6 | `VACUUM` takes no lock (3); deadlocks are resolved without a delay (3) |
