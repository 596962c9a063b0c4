# Schema features that public projects need

We ran the migrations and core statements of public ledger, payment and job queue projects on TallyDB and PostgreSQL 15, and added
features in the order of the number of projects that they blocked.

| Feature | Blocked |
|---|---|
| GIN indexes | Blnk, Formance Ledger, Lago, Oban, Que, River |
| List partitions | pg-boss |
| Temporary objects | Formance Ledger, Sequelize |
| Aggregates | Formance Ledger |
| Functions in indexes, `xmax` | River |
| Materialized views | Lago |
| Row-level security | Graphile Worker |
| Event triggers | Kill Bill |
| Column privileges | pgmq |
| Transition tables | Hatchet |

We had expected `MERGE`, deferrable unique constraints and updatable views at the top of this list, and neither column privileges nor
transition tables on it. Still missing are range types and exclusion constraints (one statement each of Hatchet and Lago), and
user-defined operators and casts, without which Liberapay's schema does not load.

Running a library found a defect that its migrations did not: pg-boss got 40001 from every `DELETE` on a partition with its own foreign key.

## GIN indexes

An entry is a 64-bit hash of one scalar, element or trigram, followed by the row's key. Posting lists would be smaller, but every writer
of a common value would lock the same key. With one entry for each row, the log, prepares and `verify` treat it as any other index. A
search intersects the sorted ranges of its hashes and tests the condition again, so a collision costs one read.

## Temporary objects

| Option | Problem |
|---|---|
| Storage in the session | A second implementation of snapshots, savepoints, unique keys and spilling |
| Shared storage, definitions in the session | Another session could drop a type that a temporary table uses; a crash leaves keyspaces without an owner |
| Ordinary objects in a schema of the session (chosen) | Rows are replicated, and a committed definition invalidates every plan |

An object that one transaction creates and drops writes no catalog row. That covers `ON COMMIT DROP` and Sequelize's functions. A new primary
drops the schemas of the old one at the next login. A session that survives must then get an error, because the name of its temporary
table could resolve to a permanent one.

## Row-level security

Wrapping each table in a subquery would have broken `FOR UPDATE SKIP LOCKED` with `LIMIT`. The policy is instead a conjunct of the query.
The planner reorders conjuncts, so each one that can fail or call a function becomes `CASE WHEN policy THEN conjunct END`. Plain comparisons
stay as they are and use indexes. Such a statement gives up the lookup without a snapshot and escrow, which both lock before they test.

## `MERGE`

A lateral join with `FOR UPDATE` would lock rows that no action writes, and would take a row that the statement has already written for an
absent one. The operator instead drives the row lock operator for each source row. The first version never hashed a locked table, so
30,000 source rows against an unindexed target of that size did not finish in 15 s. The target's snapshot is fixed, so it can be hashed.

## Deferrable unique constraints

The index has the layout of a non-unique one. A check locks the key without a row suffix, and counts the newest
entries. The first version also wrote a tombstone there, which proved unnecessary. `schema-reading.md` adds the waits for other writers.
