# Catalog and DDL

**Problem.** DDL must be transactional, also in savepoints and prepared transactions, must replicate like any
write, and must cost a running statement almost nothing.

**Design.** One row per table, sequence or role, decoded into an immutable object per version. A statement
checks one atomic version number after it has its table locks. A transaction keeps its changes as an in-memory
overlay and writes them just before commit, so a savepoint is a copy of that overlay.

One global DDL lock would have been simpler. It was rejected because a prepared transaction that created a
table would then block all DDL for hours. DDL locks the object, and the hash of each new name.

## Cost with many tables

The first version copied the whole catalog for each change and decoded every row after each commit. Wall time
on the loaded 32-core machine, one run before and two after; PostgreSQL 15 with `fsync=off`:

| Work | First version | Decode only changed rows; modify a private catalog in place | PostgreSQL |
|---|---|---|---|
| 300 `CREATE TABLE`, one transaction each | 3.9 s | 0.5 to 0.8 s | 0.5 to 0.6 s |
| 2,000 tables in one transaction | 20.1 s | 0.5 to 0.6 s | 1.0 to 1.5 s |
| 300 more, with 2,300 existing | 24.9 s | 2.1 to 2.4 s | 0.4 to 0.6 s |

The two changes were measured together. The second row mostly shows the in-place change and the third the
decoding. A commit still scans and copies the catalog once, about 2.5 µs per table.

## Bulk operations are a miss

CPU seconds of the whole server, two runs, against one PostgreSQL backend:

| Work | TallyDB | PostgreSQL |
|---|---|---|
| `COPY` of 500,000 rows | 1.3 to 2.1 | 0.7 to 0.9 |
| `CREATE INDEX`, 800,000 rows | 0.8 to 0.9 | 0.2 |
| `CREATE INDEX CONCURRENTLY` | 5.0 to 6.2 | 0.4 |
| `ALTER COLUMN TYPE` with two secondary indexes | 6.1 to 6.7 | 1.3 |

Over half of each profile is the row lock and the engine lookup per key. A keyspace that the transaction has
just created needs neither, but the lock also tells the write set when to search its spilled runs. Not built.

## Wrong guesses

- **The deparser is exact.** libpg_query 15-4.0.0 prints `(p OR q) IS NOT NULL` without its parentheses, which
  changes a `CHECK` constraint. Stored text is now parsed back and compared, and printed again with every
  operand in parentheses if it differs.
- **The actions of one `ALTER TABLE` can run in the order written.** PostgreSQL's regression statements, run on
  both systems, showed that every `USING` expression reads the old row. Exchanging two columns would have lost one.
- **`search_path` can be ignored with one schema.** A per-tenant path would have sent every tenant's rows to
  the same table. Such a path is refused.
- **A transaction can read the index that it built.** The build reads the newest rows, so an older REPEATABLE
  READ snapshot missed and invented matches through it. The planner now skips that index until commit.

## Sequences

A range is committed before its first value is used. It starts at 32 values and quadruples, up to 65,536, while
a range lasts less than a second: an idle sequence leaves a small gap after a failover and a busy one seldom
waits. 1,000,000 `nextval` calls took 0.13 to 0.25 s (PostgreSQL: 0.33 to 0.55 s).

## Deferred foreign keys

PostgreSQL queues every deferred check until commit. Here the check still runs at the end of the statement, and
only a key that fails it is stored and checked again at commit. A key that passes has its parent locked, so it
stays valid, and a transaction that writes parents first pays nothing for `DEFERRABLE`.

That was release 0.1.0. The early lock caused deadlocks, so [the design was replaced](row-locking.md#deferred-foreign-keys).
