# The order in which transactions run

## Problem

Three workloads missed their targets: `transfer_returning` (13,000 to 40,000/s from one run to the next), `deadlocks` (1.8 times
PostgreSQL) and the open loop above 55,000/s.

All figures: four nodes and the client on one 32-core AMD EPYC virtual machine, 10,000,000 accounts, 3,000 connections, runs of 4 s
just after a restart, one change at a time behind a temporary switch.

**The erratic results were the host's.** With CPU steal recorded beside each run, the same build gave 45,325/s for `transfer_returning`
at 0.1% steal and 12,676/s at 28%. A chain of thread wakeups suffers most when virtual CPUs wait for real ones. The comparison tool now
records steal, and runs with more than 3% are left out of the tables below.

## Where the busiest row's time goes

Timestamps on the holders of contended locks gave these means: 20 µs for a statement in the server, 200 to 310 µs for each of the two
client turns (the median is near 100 µs), and 81 µs from a release until the next holder runs. Only the handoff is the server's to shorten.

| Handoff | Mean µs | `transfer_returning`/s, two rounds | The same with pgbench, 128 threads |
|---|--:|---|---|
| First waiter, on any event loop | 81 (at 5% steal) | 45,325; 39,468 | 29,770; 29,891 |
| The same, and the second waiter's loop polls in advance | 54 | 50,861; 43,765 | 31,559; 30,905 |
| That, without yielding, and priority for 2 ms | 43 | 49,242; 46,639 | 31,760; 25,661 |
| **A waiter on the releasing loop, if the queue is long** | 33 | 51,758; 44,148 | 35,115; 30,305 |

Polling in advance keeps strict order and gains about as much on a quiet host. The local handoff was chosen because it uses 5 to 10% less
CPU and depends on no other core. It applies only to queues of 32 or more, so a few sessions still see the order of arrival.

Releasing the lock after the `UPDATE`, before `COMMIT`, would remove both client turns. It was not built: `RETURNING` would show a
balance that includes a transaction that can still roll back, and that rollback would abort every successor.

pgbench spends its own turn in `ppoll` over all of a thread's sockets, so its thread count matters more than any of this: 29,087/s with 64
threads, 38,433/s with 300 and 39,072/s with 750. On `transfer_uniform` it is the reverse: 110,158/s with 10 threads and 86,269/s with 24.

### Direct handoff

The local handoff had two remaining costs: it searched only the front of the queue for a waiter of the releasing loop, and that waiter ran
only after another connection's event. `transfer` under `exclusive`, 500,000 accounts, 100,000 merchants, three alternating runs of 3 s; the
first round had CPU steal. Each row includes the previous one.

| Change | Commits/s | |
|---|---|---|
| None | 57,094; 66,917; 68,513 | |
| The waiter resumes as soon as the releasing fiber suspends | 49,474; 69,497; 69,467 | Kept |
| **A list of waiters for each loop; the first waiter is passed over at most 16 times** | 56,537; 73,170; 73,344 | Kept |
| At most 128 times | 66,412; 72,458; 75,429 | Dropped: less fair, and no clear gain |
| The holder's loop polls without `sched_yield` | 52,697; 73,429; 80,231 | Dropped: inside the noise |
| 14 client threads instead of 8 | 53,689; 68,451; 72,609 | |

I expected 85,000/s from removing the wakeup. Making it eight times rarer again changed almost nothing, so the rest of the 165 µs per
holder is not the wakeup. The client's turn between `UPDATE` and `COMMIT` is the likely remainder; [lock-handoff.md](lock-handoff.md) has the later trace.

## Open transactions first

A saturated event loop used to serve its 190 connections in turn, so all of them were inside a transaction at once. It now starts at most
eight new transactions per poll and serves open ones without a limit.

| `transfer`, open loop | In turn | Open transactions first |
|---|---|---|
| 70,000/s: p99 ms | 17.8 | 13.1 (four per poll), 15.1 (sixteen) |
| 80,000/s: p50 and p99 ms | 13.4 and 69.1 | 6.1 and 44.8; 7.5 and 40.2; 7.7 and 52.7 |

I expected 10 to 20% less CPU from warmer caches. It was 4 to 7% (204 to 194 and 189 µs, and 221 to 212 µs, per transfer on all nodes).

## Deadlocks

| Design, one run each | `deadlocks`/s | p99 ms |
|---|--:|--:|
| The first search after 5 ms | 8,043 | 2,785 |
| **At once, if another request waits for this transaction** | 22,814 | 1,114 |
| That, and such a transaction jumps the queue up to 16 times | 21,416 | 1,172 |
| That, without a limit, and open transactions first | 24,171 | 1,036 |

Each deadlock had stopped the two busiest rows for 5 ms. A transaction that nobody waits for cannot close a cycle, so the thousands of
ordinary waiters still do not search. Queue priority for blockers, which MySQL has, gained nothing here and was dropped.

## CPU per transfer

| Change | Result | |
|---|---|---|
| Spinning before the sequencer's, publisher's and row shards' mutexes sleep | `transfer_pipelined` 163,330 to 172,395/s and 180,840 to 193,594/s | Kept |
| Transparent huge pages for the heap | 204 to 188 µs per transfer, but a p99 of 31 instead of 18 ms at 70,000/s | Dropped |
| 12 event loops instead of 16 | `transfer_uniform` with pgbench 85,595 to 77,897/s | Dropped |
| 12 client threads instead of 8 | `transfer_uniform` 109,549 to 96,749/s | The machine is full, not the client |

The rest of the profile is flat. The kernel takes 54% of the primary's time, and RocksDB's `Get` for the wallet and the absent ledger key
about 18 µs per transfer, a third of that in cache misses on filters.

## Together

Commits f76640d and 6885c5e in three alternating runs, commits/s; the first run before had up to 3.3% steal.

| Workload | Before | After |
|---|---|---|
| `transfer_returning` | 40,821; 39,046; 42,817 | 47,478; 46,065; 47,675 |
| `deadlocks` | 8,912; 7,932; 7,956 | 24,171; 22,231; 22,341 |
| `transfer_uniform` | 86,041; 101,006; 110,570 | 107,799; 111,519; 102,105 |
| `transfer_pipelined` | 173,922; 175,157; 184,534 | 178,352; 179,816; 190,660 |
| `for_update_both` | 7,239; 7,982; 7,356 | 7,617; 7,443; 6,944 |

Only the first two gains are outside the noise. The spinning mutex is glibc's adaptive one here, and was a loop of 200 attempts above.
