# One stored record for `tallydb migrate`

Independent model testers wrote 36 reproductions for `migrate`. Random faults on a simple schema had found no loss. Nearly all had one of four causes:
the command found its tables and its progress again from objects that it matched by name, it used one description of a table for both servers, it checked
in `start` only what the copy needs, and it ran fallible steps after its point of no return.

## Where the record is

| Option | Result |
|---|---|
| A table | Rejected. A publication of all tables would publish it |
| A file of the command | Rejected. Another machine must be able to repeat a step |
| JSON in the comment of the migration's schema | Chosen. It commits with the fence, and release 0.4.0 refuses a comment that it does not know |

Any role that can create a schema could forge one, and a record has SQL text, so only a superuser's schema counts.

## The commit point

Release 0.4.0 committed on the target. If that reply was lost, the source could not safely lift its fence. Now the target stores `synchronized`, and
the source then commits by going from `stopped` to `passive`. So the source alone can cancel, also while the target is down. After the commit point,
each statement is local to one server and locks no table.

Lifting a fence used to disable its triggers, which waits for locks. The triggers now ask one function, which is replaced with the record. Disabling
them is only an optimization, whose failure prints a warning.

| The reverse slot | Result |
|---|---|
| Create it before the fence, and advance it behind | Rejected by reading. PostgreSQL documents that an advanced slot can return to its earlier position after a crash. The changes would then return to their origin |
| Test with a temporary slot before the fence, and create it behind the fence, before the commit point | Chosen |

## Sequences

| Option for a split | Result |
|---|---|
| Halve the remaining range | Rejected. The ids of a `bigint` exceed 2^62, which clients with doubles round, and an old `serial` has an `integer` column with a `bigint` sequence |
| Infer from the values whether the sides are already disjoint | Rejected. The target of a second split can be disjoint from the source and equal to the first target |
| Double the increment, and record that | Chosen. The target takes half of the source's own series |

Doubling alone [exhausted a sequence](../bugs/bug-repeated-splits-exhaust-sequence.md) after 16 splits between two groups, so a sequence that owns a disjoint series now keeps it.

A sequence that moves whole cannot be divided, because users expect its next value. It is set to its limit on the fenced side. If the active side is
lost, the old side's sequences are stale anyway, and now fail instead of repeating ids.

### The owner of a series

| Option | Result |
|---|---|
| A sequence that has been called owns its series | Failed: an `INSERT` that the fence refuses calls it |
| One that was called before `start` does | [Failed](../bugs/migration-repeated-split-shares-series.md) for a repeated `start` |
| Store it in the record | Rejected. `finish` deletes the record, and the next split needs the fact |
| Store the database's id, the increment and the remainder in the sequence's comment | Chosen. A dump or a restored group has another id, and `RESTART` changes the remainder. Without the line, the series is divided again, which is safe |

A physical copy of a PostgreSQL target keeps the id, so the line [also has the server's start time](../bugs/migration-physical-copy-shares-series.md).

## What is refused, and what is compared

A condition that the catalogs show is refused in `start`. One that depends on the rows is compared in the cutover. These are neither, because the
subscription stops with an error, the cutover refuses, and the active side keeps every row:

- A value that PostgreSQL refuses on the way back, such as a long index key or a character outside its encoding. That is PostgreSQL's limit.
- A row with an out-of-line value that enters a filter of PostgreSQL. It omits that value. A refusal would need `REPLICA IDENTITY FULL` for nearly every
  filtered table, which version 18 cannot combine with generated columns.

`DROP` or `DETACH` of a partition changes the table's version, so the cutover compares it. From version 17, the slots have `failover`; no test has a standby.

## Release 0.4.0

The first step derives a record once, from the states, the subscription and the publication. The tables get no version, because that release can
have lost a `TRUNCATE` or rounded a value, so the next cutover compares all rows. A `start` or `finish` that it left without a subscription is refused:
nothing shows which migration the other side's objects belong to.

## Cost

Measured on a loaded machine, with both commands against the same servers, empty tables with one sequence each, and alternating runs.
The pause includes 200 ms of waiting for writers.

| Case | Release 0.4.0 | Now |
|---|---|---|
| Pause, 10 tables from PostgreSQL 15 | 834, 434, 446 ms | 468, 385, 360 ms |
| Pause, 10 tables from a group | 553, 576, 398 ms | 422, 677, 430 ms |
| 1,200 tables from PostgreSQL 15, one run: `start`, `cutover`, its pause, `finish` | 19, 29, 11.5, 0.5 s | 26, 8, 6.6, 5.0 s |
| Insertion of a row that stays, on a fenced group | 4.0, 8.0, 5.8 µs | 5.2, 9.6, 6.9 µs |

The new pause no longer includes disabling the target's triggers.

## The generator

`tests/bugs/checkers/check_migration.py` fails on release 0.4.0 with both seeds that were tried (1 and 2). Its first 36 runs on the new code found one bug,
[in `compare`](../bugs/bug-compare-reads-truncated-table.md). The states behind the fence last only milliseconds, so half of its faults follow a change of the record.
