# The promise audit

## Problem

The fault suite gives each workload its own tables and its own invariant. It never mixes deferred increments, constraints,
savepoints, lock modes, isolation levels, prepares, large writes and DDL on the same rows, and an invariant such as a conserved
sum accepts many wrong replies. The audit (`tests/audit/`) was written by a model, independently of the product code.

## Promises and their checks

| Promise | Source | Check |
|---|---|---|
| An acknowledged commit is in the log exactly once; only a disconnect or class 08 leaves the outcome open | P1, P2, P5 | Each reply to `COMMIT` against the change stream; `tallydb_last_commit_index()` against the record's index |
| The data equals a replay of the log, on every node | P2 | Every table and index of every node against the model; `compare`; `verify` |
| A prepare stays listed and keeps all its locks; decisions are idempotent and fail only with class 08 | P3 | Its locked reads and writes must still hold at `COMMIT PREPARED`, seconds and failovers later: four row modes, unique keys, table, advisory and compact locks, serializable reads. `pg_prepared_xacts` against the log, on replicas too |
| A replica shows a prefix, and its index never decreases | P4 | Each snapshot read against the model at `tallydb_applied_index()` |
| The primary shows every acknowledged commit; log order respects real time | P6 | Snapshot indexes and log positions against the acknowledgement times |
| Only the results of a transaction's own successful writes can depend on a commit that is later lost | `docs/isolation.md` | Every other reply, errors and empty results included, must match a committed state |
| Deferred increments equal some order of ordinary updates, and keep constraints and conditions | `docs/isolation.md` | The serial replay, with rows drained under other holders |
| REPEATABLE READ reads one snapshot and loses no update; at SERIALIZABLE the log order is a serial order | `docs/isolation.md` | The replay at the snapshot and at the commit |
| `CHECK`, unique and foreign keys hold (cascading and deferred too), also under DDL | `docs/sql-schema.md` | SQLite enforces them in the replay |
| A sequence value is never issued twice | `docs/sql-schema.md` | All replies to `nextval`, in failed transactions too |
| The change stream prints only committed entries, in order, across failures | `docs/log-dump.md` | It is the order that everything else is checked against |
| A restore equals the state at its index, with its open prepares | `docs/backup.md` | Three restores per run, to random indexes |
| The client proxy changes no answer | `docs/proxy.md` | The same audit through it, while it is killed |
| A fault costs only time | P6 | After each round, a commit must succeed and reach every node |

Not checked here: the speed and capacity figures, access control, SQL semantics beyond the workload (`tests/differential`), flipped
bits (`tests/faults/test_corruption.py`), and the expiry of outcomes.

## Method

About 50 clients send random transactions through libpq: as simple queries, unnamed and named statements, and pipelines. They
record each statement, its reply and both times. Each writing transaction inserts a receipt row, which identifies it in
`log dump --follow`. The checker replays the committed transactions in that order in SQLite; `checker.py` states its three rules.

| Option | Result |
|---|---|
| More invariants in the fault suite | Rejected: each new statement shape needs a new invariant, and errors and empty results stay unchecked |
| A search for a serial order, as for the list appends | Rejected: increments and constraints do not reveal their order, and the log already claims one |
| A model of each statement in Python | Rejected: SQLite runs the same text and has constraints, cascades and upserts |
| A replay in SQLite, in log order | Chosen. Checking takes less time than recording |

```sh
PYTHONPATH=tests /usr/bin/python3 -m audit.run_audit --directory /var/tmp/audit --seed 1 --seconds 120 [--client-proxy]
```

Even seeds use `memory_budget_mb = 32`, so that the row cache evicts and write sets spill. With `--peer`, the same clients run
against a group on other machines, and the caller injects the faults.

## Can the checker fail?

`test_checker.py` falsifies a recorded history in six ways. In addition, eleven bugs were planted in a copy of the server, one per
run of 80 to 170 s. Two runs without a bug had no violation.

| Planted bug | Violations | |
|---|--:|---|
| Replies do not wait for pending versions | 1 | |
| Promotion restores no `FOR SHARE` or `FOR KEY SHARE` lock | 1 | |
| Promotion restores no table lock | 3 | Missed at first; one client now prepares only such locks |
| Promotion restores no compact lock | 1,690 | |
| REPEATABLE READ ignores a newer version | 679 | |
| The validator ignores a prepare's reads | 828 | |
| The row cache evicts pending versions | 3,830 | |
| A large write leaves the row cache stale | 8,322 | |
| A read needs no confirmation of the epoch | 193 | Missed four times: a resumed primary learns of its successor at once, unless it is also cut off. That fault was added |
| A deferred increment skips its constraints | 9,537 | Missed at first; rows are now drained more often |
| A deferred increment commits under another writer's lock | 9,734 | |

One wrong row causes many later violations, so the counts do not measure sensitivity. The first three bugs are found only narrowly,
which is why the final audit has many runs.

## Findings

| Finding | Severity | Fix and test |
|---|---|---|
| After one write stall, the primary throttled every writer until its restart, with an idle pipeline and no step-down. RocksDB reports the start of a stall from the stalled writer, after the flush has reported its end. A replica kept the flag and hung when promoted | Permanent hang (P6) | 727a499; `tests/faults/test_write_stall.py` |
| A throttled statement ignored `statement_timeout` and cancellation | Hang, during the above | 8d605c5 |
| An unnamed statement that waited for `ALTER COLUMN TYPE` failed with 0A000; PostgreSQL returns the rows | Spurious error | 7af6df2 |

No wrong answer and no lost commit was found. The stall needs a flush that is slower than the writes; with 32 MB and a rewritten
table, it occurred in the very first run.

The first violations that the checker reported were its own mistakes. The receipt of a large transaction is in a `chunk` line. A
step-down's FATAL 08006 can replace the withheld reply to a pipeline's `BEGIN` although the pipeline's `COMMIT` was sequenced; libpq
then reports the later statements as aborted. A client must treat every statement of that pipeline as having an unknown outcome.

The changes to `tests/faults/log_checker.py` (d35f0df, 680eb36, 9d56aed, 8d9455e) were reviewed, and are as strict as before or stricter.

## The final audit

Commit c6a0c7f, after the last fix. **No violation.** The one-machine runs used two 8-core virtual machines, each with two runs at a
time: seeds 1 to 28 and 32 to 39, of which 11 to 20 had `--client-proxy`. The other run had four 2-core nodes and a 4-core client.

| | One machine: 36 runs of 120 s | Separate machines: 420 s |
|---|--:|--:|
| Statements answered | 18,165,797 | 1,496,649 |
| Acknowledged `COMMIT` | 1,250,220 | 115,588 |
| `COMMIT` with an unknown outcome: logged, not logged | 1,890, 2,649 | 115, 56 |
| Acknowledged `PREPARE TRANSACTION` | 90,097 | 8,598 |
| Replies compared at the commit | 3,975,468 | 369,138 |
| Replies compared with a snapshot or an interval | 4,906,196 | 349,605 |
| Snapshots on replicas | 637,929 | 41,089 |
| Schema changes; sequence values | 2,345; 156,264 | 154; 14,105 |
| Kills of nodes; of the proxy | 163; 42 | |
| Pauses; pauses of a primary that is also cut off | 154; 68 | 7 |
| Power losses | 157 | 14, of which 8 on all nodes |
| Partitions | 226 | 17 |
| Disk errors, hangs and delays | 172 | |
| Erased disks; old disks | 67; 67 | 5 |
| Requested switchovers; demotions of a voter | 167; 79 | 6 |
| Backups; restores | 166; 108 | |

The log rotates at 1 MB and is purged after 20 s (60 s on separate machines). The load is a few hundred commits/s with heavy
contention; thousands of connections are left to `tests/faults`. Two earlier runs with AddressSanitizer and UBSan were clean too.

## The extended audit

With client TLS, clock steps, damaged files and longer faults, the first runs found one defect, which none of those faults had caused. A SERIALIZABLE
transaction inserted a key that another had deleted, and then updated it. The scan marks the deleted row by omitting its stored bytes, so the
constraint check before the lock saw undecoded columns as NULL, and gave 23502 instead of 40001.

A later run left a primary without replies for a minute. Repeating its first round on 23 machines reproduced that after about 500 rounds: a scan locked
its partitions first with `NOWAIT`, which does not pass waiting DDL, and then with a wait, which passes it at once. With DDL waiting on two partitions,
it released and took their locks forever. Each rule was right alone. The primary also kept its role while three of its four event loops were in that
busy loop, because a thread that uses the CPU does not count as blocked. That limit remains.
