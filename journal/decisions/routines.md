# Functions, procedures and triggers

## Problem

A ledger that stores running balances holds its busiest account for several round trips. A function removes them, so the time under the
lock is then the server's own. A nested statement must therefore do no parsing, name lookup or waiting for publication.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The PL/pgSQL parser | That of libpg_query; our own | Our own, on libpg_query's scanner. The library's parser has no catalog. The scanner's end offsets are wrong for `U&` tokens |
| Where compiled bodies live | In each session; shared; in each thread | In each thread, by catalog. 3,000 sessions share them without a mutex |
| How a statement reads variables | Copy them into parameters; make them the parameter array | The array. Only a statement that stays open gets copies |
| The type of a value | A shared pointer; a pointer into the plan | A pointer, which avoids a reference count that all threads share. The frame owns its plans |
| `x := a + b` | A statement; the evaluator alone | The evaluator, unless there is a table or subquery |
| Reusing executions | 64 buckets of 8; a pool for each plan | A pool for each plan. Hundreds of calls wait in the same statement |
| `x := x \|\| y` in a loop | Copy; append in place | Append. Subscripts still take time linear in the array's size |

### A plain SELECT after a lock

It must see the previous holder's commit, and so one complete prefix of the sequenced records.

| Option | Result |
|---|---|
| Wait for publication | One commit per replication round on a busy row. It remains the fallback |
| One ordered map of pending writes, filled at sequencing | Not built: every commit pays for each key under one mutex, and an open cursor prevents erasing |
| **Append-only segments of records, indexed by their readers** | A commit pays for one copy, and only while prefixes are requested. A reader retains only the segments of its time |

A prefix can end inside a commit group, so removals are numbered across commits. Their numbers used to start again for each commit,
which also left two moves of one row in one group unordered.

## Measurements

Calls/s on one 32-core machine with four nodes and 10,000,000 accounts. These are single, short runs that did not alternate: 4 s with 3,000
connections and TLS for TallyDB, and 2 s with 32 connections for PostgreSQL 15, which is slower with 128. Every ledger was checked.

```sh
tools/benchmark/run.py ledger_variants --directory /var/tmp/variants --runs 1 --warmup 1 --duration 4 \
    TallyDB:tallydb:build/tallydb:3000 PostgreSQL:postgresql:/usr/lib/postgresql/15/bin:32,128
```

| Variant | TallyDB | Its CPU steal | PostgreSQL |
|---|--:|--:|--:|
| `original` | 66,220; 92,301; 80,706 | 15%; 5%; 6% | 5,118; 5,797 |
| `original`, one merchant | 12,362 | 0% | 560 |
| `plain_select` | 44,377 | 1% | 5,887 |
| `ordered_locks` | 75,887 | 3% | 5,475 |
| `exception_block` | 103,027 | 2% | 5,715 |
| `trigger` | 82,791 | 5% | 6,857 |
| `batch`; TallyDB with 2,000,000 accounts and 32 connections | 170 | 0% | 46 |

At 70,000/s in an open loop, the p99 of `original` is 24 ms.

One merchant gives 81 µs per holder; the expectation was 33 µs. The interpreter is not the cause: fetching the statements' rows is 86% of a
call's CPU time, and engine reads alone are 36%. Those that prove the postings' keys absent run under the lock. In `plain_select`, the engine's
backward seek for the last posting takes 31% of a call, also under the lock, and the prefix 6%.

## What the generated tests found

Evaluating an expression overwrote `ROW_COUNT`, and deferred triggers fired in another order than PostgreSQL's. Neither showed in
PostgreSQL's regression files.
