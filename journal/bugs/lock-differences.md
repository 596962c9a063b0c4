# Removing the documented lock differences

## Problem

The manual listed twelve ways in which locking gave another committed result than PostgreSQL, or a deadlock that PostgreSQL lacks.
The schedule generator recognized them by symptom, and some patterns were broad enough to hide new defects. This entry covers those of
the executor and of routines. The options were compared by reasoning, beside the source of PostgreSQL 15.18.

## The other table of a foreign key

A plan includes the queries of its foreign keys, so it locked their tables at its start. An `UPDATE` that waited for a row then
deadlocked with DDL by that row's holder.

| Option | Result |
|---|---|
| Lock late, and fail with 40001 if the table has changed | A new error at READ COMMITTED for every migration |
| A cached plan for each foreign key, as in PostgreSQL | A second execution for every insert with a foreign key |
| **Lock late, and plan the one check again if the catalog has changed** | The usual path has the same number of locks, and one more version comparison |

That made it affordable to attach every foreign key to every `UPDATE`, which PostgreSQL's check of a second update needs.
Deferred checks and deferred triggers had separate queues and now share one, so they run in event order. With PostgreSQL's 55006 for DDL
under pending checks, the code that followed a row through a rewrite and a type change could go.

Wrong guesses, both found by the first run against PostgreSQL:

- That an inserted NULL key locks nothing. It locks the parent table, and is a pending event.
- That `pg_trigger_depth()` is 1 in a `BEFORE` trigger of a cascade. It is 2, and guards such as `WHEN (pg_trigger_depth() = 0)` rely on that.

## Partitions

Locking each partition when the scan reached it kept a join from locking all of them, but a statement could then wait for DDL while it
held row locks. It now locks, before its snapshot, every partition that its constants and parameters leave. A join on the partition
column therefore locks all, as in PostgreSQL. Unlike there, `DROP` of a partition does not lock the parent, so two drops in
descending order could deadlock with a statement that locks in ascending order. The statement therefore releases its new partition locks
before it waits.

## Rechecks

- `EXISTS` was recorded as plan-dependent. It is not: PostgreSQL always converts a correlated `EXISTS` conjunct to a join, and only
  the choice among several matching rows depends on the plan. Carrying that row through sorts would cost every row. The recheck instead
  runs the subquery again on the old version, which leaves the same row in its slots.
- For a lateral `SELECT balance UNION ALL SELECT -balance`, PostgreSQL's recheck returns the first branch twice, so a debit becomes a
  credit. Copying that would create money, so it fails with 40001.
- A cascade tested rows in two places, and still missed those that its triggers had removed. The cause was that its scan saw later writes.
  It now reads the own writes as of its start.

## Routines

`EXECUTE` is checked when a statement starts, for the calls that survive constant folding. A SQL set function in a select list is
lazy in PostgreSQL. A suspended nested statement would have to survive savepoints of its caller's cursor, so the cases in which laziness
is observable fail with 0A000 instead.

## Late failures and victims

- A queued request above READ COMMITTED got its 40001 only in its turn, and could deadlock until then. A commit now rejects such waiters.
  Wrong guess: that this needs a scan of a busy row's queue. A count skips the scan, and they have all arrived since the previous
  commit, so a scan from the end stops early. Rejecting `KEY SHARE` after a key write was built too, and removed: PostgreSQL follows the
  update and waits for the next holder.
- A key update took the weaker lock first. It now computes the new row from the snapshot before it waits, which selects the mode.
  `MERGE` also kept the weaker lock during its wait, a deadlock that PostgreSQL lacks. It now releases it.
- A statement that has passed waiting DDL can deadlock with it. Passing only DDL that waits for a prepare would remove most such cycles,
  but one idle transaction and one `ALTER TABLE` would then stop a table until `lock_timeout`. Passing stays, and the DDL is the victim.
  The cost: a migration that locks several busy tables in one transaction needs more retries.
- A restored prepare counted `UPDATE` followed by `FOR UPDATE` as a key write. Its record now lists both locks, which needs no new format.

## PostgreSQL's isolation suite

Of 1,377 permutations of the development branch's 110 specifications, run against PostgreSQL 15: 1,013 are equal (972 before), 242 differ
but have a serial order, 85 use unsupported SQL (145 before), and 37 differ (18 before, when fewer of them could run).

| Specification | Count | Difference | Decision |
|---|--:|---|---|
| `ddl-dependency-locking`, `type-ddl-locking` | 11 errors | `DROP` beside the creation of a dependent object waits, and one of them fails. PostgreSQL 15 leaves an orphan, which is the defect that these specifications test for | Kept |
| `vacuum-conflict`, `vacuum-concurrent-drop` | 11 waits | `VACUUM` and `ANALYZE` do nothing, so they wait for no lock | Kept; equal results |
| `deadlock-soft`, `deadlock-soft-2`, `deadlock-hard` | 3 waits | Resolved without PostgreSQL's `deadlock_timeout` | Kept; equal results |
| `prepared-transactions-cic` | 1 wait | Whether the wait was seen before its short `lock_timeout` | Equal results |
| `vacuum-no-cleanup-lock` | 4 results | `relpages` and `reltuples` mean "never analyzed" | Describes the server |
| `partition-drop-index-locking` | 2 results | `pg_locks` has no rows for indexes, which have no locks | Describes the server |
| `eval-plan-qual`, `eval-plan-qual-resjunk` | 2 results | The text of `EXPLAIN`; the rows are equal | Describes the plan |
| `rowtypes-alter` | 3 results | PostgreSQL 15 prints a computed `bytea` field as `text` after a concurrent type change | Kept: the value keeps its type |

A later run had 1,015 equal permutations, 243 with a serial order, 80 unsupported and 39 different. In two of
`insert-conflict-specconflict`, which suspends two upserts inside an index expression, the other upsert is first. Both orders are valid.
`multiple-cic` lacked one wait and had equal results, and `prepared-transactions-cic` was equal.

## Generated schedules

Of 2,800 further schedules, 2,622 were equal and 178 had a documented difference. Four more stopped their batches. Three followed from
the documented passing of a waiting request, and one was 40001 for 55P03; their patterns were missing.
