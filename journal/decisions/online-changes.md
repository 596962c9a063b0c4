# Schema changes that keep the rows, and page queries

## Problem

PostgreSQL's recipes for online changes blocked all writers for a time that grew with the table: `ADD PRIMARY KEY USING INDEX` took 0.7 to 3 s per million rows,
`TYPE bigint` 11 s at 3.2 million, and `SET NOT NULL` and `ATTACH PARTITION` scanned although a validated `CHECK` proved the result. The floor is one catalog commit.

## Replacing the primary key

| Option | Result |
|---|---|
| Rewrite in the background, and catch up as a concurrent index build does | Not built. It needs the table's size in free space and hours at 2 TB, and it is not transactional |
| Keep the stored keys as opaque locators, and mark a unique index as the key (chosen) | Constant time. A lookup takes two reads until the next rewrite |

Integer keys and generated identifiers have one encoding, so new rows get the prefix 0x80. A table of at most 1,000 rows is still rewritten: a migration
of an empty database would otherwise leave every such table with the slower layout.

A plan names only the partitioned table. So that table's key becomes secondary as soon as one partition's is, and such a plan reads both kinds of partition.
The reverse does not work, because plans for a stored key rely on it as the suffix of every other index.

The JSON change stream has only the stored key of a deleted row. Three ways to keep its consumers running failed on paper:

| Idea | Failure |
|---|---|
| Print the old key columns as `key` | The usual recipe drops `id` and renames `new_id` to `id`, so a consumer would delete another row |
| Print the deletion of the new key's index entry as the row's deletion | A chunk can end between a row and its entry, which reverses a put and a delete. A table without a new key has no such entry |
| Print `row_id` and continue | A consumer that has stored its rows by key would silently miss deletions |

So `log dump` fails at that entry, as it does for a changed key text. Logical replication has whole old rows, and is not affected.

## Widening

Keys encode all integer widths alike, and a stored value has a type tag and a varint. Decoding replaces the tag, for tables with `has_widened_columns` only.
An escrow sum can exceed the range of its old tag; nothing reads the tag before that replacement.

Nearly every ledger has `CHECK (balance >= 0)`, so validating the checks again would have kept the scan. `DeriveEffect` instead shows that an expression
which has succeeded with the old type has the same value with the new one. Anything it does not know, such as `to_hex(-1)`, falls back to the rewrite.

## Attaching a table with other dropped columns

| Option | Result |
|---|---|
| Convert each row between the two column orders, as PostgreSQL does | Not built. Scans, the write router, triggers, row locks and all inherited DDL assume equal indexes |
| Renumber the table's columns, and store the map from row positions (chosen) | Two functions convert rows. `attnum` changes, and the order of the remaining columns must be equal |

Row locks decoded a partition's row with the partitioned table's definition, so `ATTACH` also scanned a table that had ever had `ADD COLUMN ... DEFAULT`, and
usually rewrote it. They now find the partition by the row's keyspace.

Wrong guesses: that `DecodeTableRow` always gets a whole definition (index builds and their verification copied single fields), and that the end of a statement
could compare the old and the new definition by index (publications saw a type change). `Catalog::GetTables` omits views, so at first they kept their old indexes
and read other columns. The generator had missed that, because it shifted only the last columns; it now shifts all of them, under a view.

## Proofs from a CHECK

The implication test of partial indexes assumes that its premise is true, but a `CHECK` also accepts NULL. `ConditionSolver` computes the key ranges for which
a constraint is certainly false, so anything unknown only shrinks the proof. The generator fills each table with every value that its constraint accepts,
changes the time zone, and requires PostgreSQL's outcome and no more rows read.

## Results

Four writers insert into and update the changed table, beside `tallydb bench` at 5,000 transfers/s on 300 connections. The server and the clients share six reserved
cores (twelve for four nodes) of a machine whose disk has other users; steal was below 0.2%. Each cell has the statement's time and the longest gap between commits of
the changed table, in ms. The first run's cores were not idle at its start.

| Change | 50 million rows, one node | The same again | 10 million rows, four nodes |
|---|---|---|---|
| None (`SELECT 1`) | 20, 31 | 1, 14 | 1, 10 |
| `SET NOT NULL` | 7, 18 | 9, 10 | 4, 8 |
| Two columns to `bigint` | 13, 49 | 10, 17 | 18, 16 |
| Replace the primary key | 18, 41 | 29, 33 | 12, 14 |
| Create a partitioned table, and attach the table, which has a dropped column | 39, 40 | 41, 44 | 24, 28 |
| A column of the partitioned table to `bigint` | 46, 30 | 18, 24 | 23, 23 |
| Detach, and attach as the default partition | 30, 16 | 16, 28 | 18, 15 |
| A new partition beside it | 28, 72 | 14, 42 | 20, 17 |

Two attempts at 40,000 transfers/s on 3,000 connections and 50 million rows say little, because other work saturated the cores. In the first, the main job reached 10,830/s,
and the gaps were 144 to 289 ms, against 165 ms without a change. The second was cut off before its last step: 47 to 88 ms, and 164 ms for the partitioned table's column, against 61 ms.
So the limit of 100 ms is not shown at that rate. The cost of the second read of a secondary key was not measured.

`verify` passed on the 50 million rows, and their dump had the table's count and sums. A dump of the 10 million rows restored with equal content.
The power cuts of `tests/faults/test_online_changes.py` use 3,000 rows.

Reading the change again found that a serializable read of a key outlasts its table lock after `ROLLBACK TO`. The rewrite had invalidated such readers by dropping the keyspace;
the drop of a key now does so itself. An independent model tester (schema changes) found that `log dump` printed an old `timestamp` tag after an escrow update, and stopped
at a dropped key even without `--follow`. A planted bug showed that the binary protocol hides a wrong integer tag, so the fault test checks a narrowing cast.

## Page queries

| Kind | Change |
|---|---|
| Row comparisons, and several bounds on one column | Inclusive key bounds over several columns. The filter stays, so a bound only has to be a superset |
| Windows and `DISTINCT ON` in a view | A condition moves below them if it reads only their keys, and cannot tell 1.0 from 1.00 |
| `ORDER BY`, `min` and `max` on a view | The requested order moves into a view that only joins and filters |
| `DISTINCT ... LIMIT` | The hash table returns each group at its first row. After a spill the rest is sorted by the `ORDER BY` keys first, so the order holds. An incremental sort would have had to save the slots of a join between groups |

The generator found three more kinds: a NULL in a row comparison (10,020 rows instead of 20), contradictory equalities of a view and its reader (42,351 instead of 0),
and `max` through a view (26,667 instead of 1).
