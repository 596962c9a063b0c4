# Commits of a few connections

## Problem

With one node and 16 connections, sysbench's `oltp_insert` and `oltp_update_index` made 0.8 and 0.7 times the rate of PostgreSQL 18, and
one connection of `ledger_interactive` as little as half. A commit group woke the prepare, log and apply threads in turn, and
the next group waited for all three. [Polling](event-loop-polling.md#one-connection) covered only log writes of at most 1 KiB.

All figures are from 8-core AMD EPYC virtual machines that also ran the client.

## Threads

| Option | Result |
|---|---|
| The event loop runs the stages itself | A sync or a write stall would block its other connections. Not built |
| A stage borrows the next stage's queue, and keeps its own thread | The apply thread could then sync a later entry while an earlier one waits for it. Not built |
| **`StagePool`: the stages share threads, and the first idle stage to which a task posts runs next on that thread** | `oltp_insert` at 16 connections: from 16,949 (16,527 to 18,483) to 25,669 (23,482 to 26,707); PostgreSQL 15,315. The simulator's executors are unchanged |

## Each change by itself

Separate runs of one binary differed by up to a factor of two, and led me to a wrong conclusion below. So one binary switched between the
variants every 200 ms, for 20 to 25 s, and each transaction counted for the variant at its end. Differences under about 5% are noise.
Each cell is the rate **without** the change, relative to the rate with all changes.

| Change | One node, 1 connection | 16 connections | Four nodes, 1 | 16 |
|---|--:|--:|--:|--:|
| The next stage continues on the same thread | 0.91 | 0.79 | 0.97 | 1.04 |
| One thread of the pool polls | 0.90 | 0.99 | 0.87 | 1.03 |
| Up to two event loops with few clients poll for 1 ms | 0.85 | 0.96 | 0.99 | 0.98 |
| Polling ends at the third yield that ran another thread, not the first | 1.01 | 1.03 | 0.85 | 1.03 |

The workload is `single_statement`. These runs polled up to 12 records in a log write. With four nodes on eight cores, a limit of 3 was
better at 16 and 64 connections (0.88 to 1.25, median 1.12, over six cases), so that is the limit.

## Threads for sysbench's reads

sysbench has a thread for each connection. A profile of `oltp_read_only` at 16 connections had 28% of all samples in wakeups and switches, against
9% for PostgreSQL, whose backend can share a core with its client. Transactions/s, medians of three or four alternating runs:

| `sql_thread_count` | 4 (default) | 8 | 16, without polling | PostgreSQL |
|---|--:|--:|--:|--:|
| One node | 4,745 | 5,569 | 4,803 | 7,717 |
| One node, a later build on another machine | 4,571 | 5,348 | 8,871 | 7,433 |
| Four nodes | 4,189 | 3,814 | 2,455 | 8,816 |

A thread for each connection can win, but then no two reads share a confirmation. The default stays.

A second series asked whether one node, which needs no confirmation, should have a loop for each connection. It should not. The rates of 16 loops
without polling, relative to the default, at 16 connections (medians of three alternating runs of 1 s):

| `oltp_point_select` | `oltp_read_only` | `oltp_read_write` | `oltp_insert` | `select_only` | `tpcb_like` | `ledger_interactive` | `card_authorization` |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1.32 | 1.70 | 1.47 | 0.63 | 0.71 | 0.56 | 0.64 | 0.63 |

In `oltp_read_only` the four loops never sleep, while 26% of the machine is idle. Their largest item, at 23%, is the kernel's wakeup of the
client; no function of ours or of RocksDB reaches 2%. Four nodes confirm each of the 14 queries, and neither `BEGIN` nor `COMMIT`. Nothing else helped:

| Variant, relative to the default | Nodes | Point reads | Read-only | Read-write |
|---|--:|--:|--:|--:|
| Five loops | 4 | 0.89 | 1.14 | 0.85 |
| Six loops | 4 | 0.88 | 1.09 | 0.81 |
| Eight loops, each pinned to a core | 1 | 0.87 | 1.19 | |
| `SCHED_BATCH` for the loops | 4 | 0.99 | 0.96 | |
| No serial polling | 1 | 1.03 | 1.03 | |
| All loops may poll for 1 ms | 1 | 1.02 | 1.01 | 1.01 |
| Send confirmed replies before the next poll | 4 | 0.99 | 0.98 | 0.98 |
| Send the probe before the next poll | 4 | 0.94 | 0.94 | 1.00 |
| Prefetch memtable entries after skipped versions | 4 | | | 1.04 |
| `read_lease = true`, the limit of any cheaper confirmation | 4 | 1.75 | 1.38 | |

Not built: one pinned loop for each core, and moving an idle connection to the loop of its `SO_INCOMING_CPU`. That would make wakeups local and keep
replies batched, but the reply barrier requires that a connection never changes loops.

## A commit that a locking read awaits

`SELECT ... FOR UPDATE` gets its lock when the previous holder is sequenced, but its reply waits for that holder's publication. One row's
cycle therefore cannot be shorter than the statements after the read plus one commit. An open group used to wait for the previous
entry's publication, or for 1 ms. Now a connection that waits for another's entry expedites it: the group is taken as soon as the local log has
synced the previous one, before which the disk could not write it anyway.

One row, `SELECT ... FOR UPDATE`, `UPDATE`, `COMMIT`, with each node and the client on its own machine. Milliseconds in three runs:

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Limit: `UPDATE` and `COMMIT` of a single connection | 2.6 + 7.8 | 2.7 + 7.5 | 2.5 + 7.2 |
| The same statements, with 8 connections queued on the row | 2.8 + 6.8 | 2.8 + 7.0 | 2.9 + 7.3 |
| Their cycle, from one holder to the next | 9.9 | 10.3 | 10.6 |

The handoff and the read's reply add 0.3 to 0.5 ms, and the cycle is within a tenth of its limit. PostgreSQL has the same limit. So across that
network `ledger_interactive` cannot be much faster than on PostgreSQL, and is not: 544 against 526 commits/s at 64 connections (medians of five).

| `ledger_interactive`, 64 connections | No expediting | **After the local sync** | At once |
|---|--:|--:|--:|
| Four nodes on one machine, switched every 200 ms | 0.95 | 1 | 1.02 |
| Separate machines, medians of five runs | 523 | 544 | 524 |

The gain is at the edge of the noise, because the delay was at most 1 ms of a longer cycle. With one node, taking the group at once cost
`card_authorization` 8%: it wakes a second thread for an entry that must wait for the disk.

Wrong guess: the first alternating runs, of two servers, showed a *loss* of 5 to 20% from expediting. It did not reproduce within one server.

Not built: holding the next group back until the busiest row's holder commits. It could save up to half a commit per cycle, but delays every other commit.

## Deletes of 100 rows

`bulk_operations` suggested a regression since ba76142, from 58,000 to 72,000 rows/s down to 39,000 to 52,000. Those figures came from two machines. The
unchanged 602192e makes 55,000 to 73,000 on one machine and 35,000 to 51,000 on another of the same type. Alternating runs, in ms per statement:

| Time of the deletes | ba76142 | 602192e |
|---|--:|--:|
| Directly after the `COPY`, four runs | 2.0 to 2.2 | 2.2 to 3.5, with more steal |
| The same on another machine, three runs | 2.8 to 3.2 | 2.2 to 3.8 |
| There after the compaction, six samples | 2.4 to 4.5 | 1.6 to 2.7 |

The statement has not become slower. But the `COPY` now takes half as long, and leaves 93% of its compaction's CPU time to the next steps, instead of 58%.

Wrong guess: serial polling makes that overlap expensive, because a yield waits for the compaction's time slice. Beside six CPU-bound processes on eight cores,
one connection does commit 13 to 47% faster without it; beside four it does not. But `busy_poll_us = 0` did not speed up these deletes, and neither remedy was kept:

| Suspend a node's polling after yields of 1 ms | Result |
|---|---|
| For 100 ms, after two within 20 ms | 1 to 27% faster beside those six processes, but 4 to 15% slower without them |
| For 500 ms, only during a compaction | The deletes were slower in seven of eleven pairs of runs |
