# One path for a statement

## Problem

In 0.1.0 a dozen call sites each set some of the timestamp, snapshot, catalog version and deadline of a statement. Every omission was a
wrong result that depended on the message sequence: `now()` was 2000-01-01 after a Describe, a `regclass` parameter named a replaced
sequence, and the deadline of a `FETCH` canceled a later query. A transaction had one snapshot, so a suspended portal ran to its end before
any other statement, with its locks and side effects.

## Decision

`ActiveStatement` owns that state, and an `Activation` makes it current for one message. A portal has one; everything else uses one on the
stack. The deadline belongs to the message and is copied at each activation, so there is nothing to reset.

| Question | Options | Choice |
|---|---|---|
| When does a bound `SELECT` take its snapshot? | At Bind, always; at the next message that is not its Execute; at Bind unless its Execute is already in the input buffer | The last. A snapshot waits for the publication of the session's earlier commits, so the first would stall every pipelined `FOR UPDATE`. The second needs a suspension point in the flush path, which runs from a timer |
| When are tables locked? | At the first description, as before; at Parse | At Parse, as PostgreSQL does. That removed the special case in which result types could change until they were described |
| A suspended write or `EXECUTE` | Keep it open; run it to its end | Run it to its end. Only cursors then span savepoints, and they begin with their portal, so one savepoint number decides their fate |
| DDL under an open cursor | Queue the cursor's rows; check in every DDL command; compare the table's definition after the command | Compare afterwards, in one place. It also covers a function that alters the table of its outer `UPDATE` |
| A query's text during `COPY FROM` | Copy every query; give the stream a new buffer when COPY starts | The new buffer, which costs nothing for other queries |
| Literals as parameters | More lexical rules; compare each new template with the real parse tree | The comparison. It costs one more parse per template and thread. Two rules remain, because equal trees can mean different things: sort keys that must match the select list, and a string that `IN` or `BETWEEN` reads as two types |
| Memtables that idle cursors pin | Release iterators when a portal suspends; release idle iterators after each flush | After each flush, which also covers a slow client or a lock wait. With 40 idle cursors and a 256 MB budget, private memory stays at about 150 MB |
| Large prepared statements of idle sessions | Stop charging them; parse for each execution; share and evict them | Share and evict. 80 connections with the same 2,000-row `INSERT` have one tree |
| Fiber stacks under `RLIMIT_DATA` | No fiber before the first byte; small login stacks; `MAP_GROWSDOWN` | `MAP_GROWSDOWN`, which makes the kernel count them as stacks. The others leave the same failure for 4,000 lock waiters |

## Wrong guesses

- Parse first began a full statement. pgbench 15 prepares synchronously inside a transaction, and the new statement waited for the lock of a
  deferred increment, which another client of the same pgbench thread held. Analysis now begins a statement only if it needs a snapshot.
- Treating a query of several statements as a block, as PostgreSQL does, refused `PREPARE TRANSACTION 'g'; COMMIT PREPARED 'g'`, which 0.1.0
  accepts. Decisions were exempt at first, but a coordinator that is tested only here would then fail on PostgreSQL.
- Closing the portals and then committing looked complete, but a deferred trigger can open a cursor during the commit. Triggers and holdable
  cursors now alternate until both are finished.

Random message sequences, compared with PostgreSQL reply by reply, found nine more differences after the listed sequences passed: the
lifetime of the unnamed portal around a failed query (two), a failed `BEGIN` in an implicit transaction, a decision after `CLOSE` or a held cursor in a pipeline,
DDL under an exhausted cursor, the snapshots of `CLOSE` and of Describe, and Bind of an empty statement in a failed block. Three behaviours of
PostgreSQL were not copied: a holdable cursor survives a commit that a second holdable cursor fails, the statement after a suspended
write misses that write's rows, and a `FETCH` that was bound before its
cursor existed discards its rows.

## Cost

Instructions per five-statement transfer in `session_benchmark`, from Callgrind (the difference between 1,500 and 500 transfers, GCC 12, `-O2`).
The last build also contains triggers and the new lock holder table. By function, about 3,000 of the 5,300 added instructions of named
statements belong to this path. An unnamed statement also pays for its analysis and table locks at each Parse.

| Build | Named statements | Unnamed statements | Simple queries |
|---|--:|--:|--:|
| 0.1.0 | 53,093 | 59,293 | 71,821 |
| Before this change, with hardening flags and the split of `Transaction` | 60,279 | 67,957 | 81,414 |
| After | 65,564 | 79,145 | 84,833 |

## Fuzzing

Under AddressSanitizer and UBSan, with poisoned messages and arenas, `tests/fuzz/test_server_fuzzing.py` found nothing in 80 seeds of mutated
statements and 8 seeds each of concurrent message sequences and proxy frames. It has no coverage feedback.
