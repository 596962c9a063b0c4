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
could compare the old and the new definition by index (publications saw a type change).

## Proofs from a CHECK

The implication test of partial indexes assumes that its premise is true, but a `CHECK` also accepts NULL. `ConditionSolver` computes the key ranges for which
a constraint is certainly false, so anything unknown only shrinks the proof. The generator fills each table with every value that its constraint accepts,
changes the time zone, and requires PostgreSQL's outcome and no more rows read.

## Page queries

| Kind | Change |
|---|---|
| Row comparisons, and several bounds on one column | Inclusive key bounds over several columns. The filter stays, so a bound only has to be a superset |
| Windows and `DISTINCT ON` in a view | A condition moves below them if it reads only their keys, and cannot tell 1.0 from 1.00 |
| `ORDER BY`, `min` and `max` on a view | The requested order moves into a view that only joins and filters |
| `DISTINCT ... LIMIT` | The hash table returns each group at its first row. After a spill the rest is sorted by the `ORDER BY` keys first, so the order holds. An incremental sort would have had to save the slots of a join between groups |

The generator found three more kinds: a NULL in a row comparison (10,020 rows instead of 20), contradictory equalities of a view and its reader (42,351 instead of 0),
and `max` through a view (26,667 instead of 1).
