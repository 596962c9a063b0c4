# Audit of zones, subscriptions and online schema changes

An independent model tester (audit) read these changes as they were written, listed each shortcut with its precondition, and tested the running server where the
code did not check one. The machine ran at a load of about 100 on 32 cores, so no duration here is a measurement.

## Finds

None lost a commit or gave a wrong SQL result. The audit missed two wrong answers in code that it had read, which others then found: views on a table whose columns
`ATTACH PARTITION` renumbers, and a cursor after DDL that converts an escrow reservation. No generator of the audit had a view or a cursor open across such DDL.

| Find | Precondition that did not hold | State |
|---|---|---|
| [The audit's 57P03 before any fault](bug-test-proxy-delays-peer-connections.md) | The test's proxy finds a connection's owner quickly | Fixed in the test |
| A subscription stopped with 42P01 at the first change of a table that PostgreSQL publishes through its partition root | Every Relation message names a table whose changes follow. PostgreSQL also describes the leaf | Fixed |
| `status` listed each healthy log-only voter as "rebuilding its engine", so a test that waited for this text could not fail | A node without an engine is being seeded | Fixed |
| SQL, `backup` and `log dump` on a log-only node reported a recovery or a missing file | The same | Fixed |
| [A log-only voter was never scrubbed](bug-log-only-voter-is-not-scrubbed.md) | The same | Fixed |
| A log-only node that joined under a primary of release 0.3.0 was recorded as a full one, and stayed `joining` after the upgrade | Every primary knows the field `is_log_only` | Fixed |
| The runbook for a lost majority had no case for six voters or a log-only survivor | | Fixed |
| `log dump` without `--follow` stopped at a primary key that was dropped without a rewrite | Every reader of the log keeps a copy by key | Fixed |
| After `timestamp` had been widened to `timestamptz`, `log dump` printed the rows of an escrow update without `+00` | A logged row has the types of its columns. An escrow commit copies the other columns' bytes | Fixed |
| `REFRESH MATERIALIZED VIEW` read an audited table without a `read` record | Every plan is authorized through a prepared statement | Fixed |
| Before `upgrade finalize`, a view can use a new system view or `to_number` pattern, and then fails under release 0.3.0. That was known for functions | Only columns and type names depend on the format | Open: `upgrade/new_builtin_blocks_return_to_previous_release` |

Three finds had one cause: a log-only node reuses the state of a node that waits for its seed. Each test of `has_engine` and `is_rebuilding` outside `src/replication` was
listed afterwards, without another find.

## The record of zone failures

`tests/faults/test_zone_faults.py` lists the promises as Z1 to Z8. Its clients also check P1 to P6 throughout.

| Run | Outages | Acknowledged transfers | Violations |
|---|---|---|---|
| Four full and two log-only voters, four runs | 21 each | 4,415,780 in these eleven runs | 0 |
| 2 + 2 + 2 full voters, two runs | 17 each | | 0 |
| 2 + 2 + 1, two runs | 17 each | | 0 |
| 1 + 1 + 1 + 1, three runs | 17 each | | 0 |
| A zone fails in six phases of a 500 MB transaction, with six full voters and with log-only ones | 7 each | | 0 |
| A zone fails while a replacement votes during its seed, with four voters and with six | 4 each | | 0 |
| The audit with log-only voters and `--extended`, in each locking mode | 34 and 30 faults | 396,154 and 372,776 statements | 0 |
| The audit with seed 3, escrow and 3,000 connections | 25 faults | 61,601, and 204,216 statements | 0 |

The load was 2,000 transfers/s on 300 connections, or 500/s beside the large transactions and the seeds: far below the 40,000/s of a primary at its peak.
The last runs were on ce7f99de: one with log-only voters, both seed tests, two of the 500 MB phases, and the audit with exclusive locks.
The test of the seed fails on a build without the early vote. The other zone tests have no planted bug of their own.

## Without a find

These checks used scripts that are not in the repository.

| Check | Extent |
|---|---|
| A group subscribes to PostgreSQL 18 or to another group, with nine key types, five kinds of replica identity, row filters, partitions, escrow, prepares and omitted values, while either side is killed during the copy | 40 seeds |
| `tallydb migrate` to a group and back, with identity columns, deferrable keys and tables without a key; 13 kinds of write against each fence | One run |
| A slot that is created beside a prepared transaction, whose publication, snapshot or table changes | 8 cases |
| Random key changes, widening and `ATTACH PARTITION`, compared with PostgreSQL 18, beside old snapshots and cached plans on a primary and a replica, `pgoutput`, `log dump` and prepares across a restart | About 25 complete seeds |
| The same DDL from one session while others transfer, prepare and check sums, with failovers and a subscriber | 10 seeds, about 80,000 transactions |
| Constraints that must not replace a scan (NULL, casts that round or truncate, `NOT VALID`), and indexes whose values depend on a widened type | About 200 statements |
| Random `ALTER TABLE` with several subcommands, partitions and views, and spilled transactions with savepoints and prepares, compared with PostgreSQL 18 | 200 and 14 seeds |
| Row comparisons, conditions below windows and `DISTINCT ON`, and `DISTINCT ... LIMIT`, compared with PostgreSQL 18 | 22,569 queries |
| Random role statements are allowed only if PostgreSQL 18 allows them | 18,245 statements |
| The schema changes above before `upgrade finalize`, and a return to release 0.3.0; the OIDs and columns of its system objects after an upgrade | One run each |
| `force-new-group --append-log` with the log of a log-only voter, with and without a gap; a damaged segment on the log-only voter that wins an election; the fleet commands | One run each |

PostgreSQL is not always the right oracle. With an index on `(b, c DESC NULLS LAST)`, version 18 returned fewer rows for `(b, c) > (x, y)` than with
`enable_indexscan = off`, which agreed with TallyDB. It also moves `c::text = '1.0'` below a window that is partitioned by the `numeric` column `c`, and so changes the counts.

## Only read

The overlapped end marker, the age index of outcomes, the skipped start of a write-ahead file, the bounds of erased keys, the prefetch of uniqueness checks, the confirmation of reads by
a later entry, the group delay, the memtable's search, and the rotation of the group key. Except for the rotation, the fault runs above used builds with them, but none was aimed at them.
Not read: the access rules and client certificates, the monitoring views, the batched proxy channels and the pacing of compactions.
