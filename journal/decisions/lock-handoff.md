# From one holder of a busy row to the next

## Problem

`ledger_function` with one merchant took 81 µs per holder, where 30,000/s allow 33 µs. Temporary timestamps at each grant and each
resumption split the busiest row's cycle into the *handoff* (grant to resumption) and the *hold* (resumption to the next grant).

An event loop ran one batch of posted tasks and then one I/O event. Between any two holders it therefore sent a reply or ran the first half
of a new call. A handoff within one loop took 40 to 47 µs, and 74 to 107 µs in `plain_select`, whose calls are longer.

## Options

One 32-core AMD EPYC machine, four nodes, 3,000 connections, TLS, 100,000 merchants; 2,000,000 accounts, and 500,000 for `transfer`.
Three rounds of 2 s in random order, in one binary with the timestamps and a switch. Each column includes the previous one. Commits/s:

| Workload | Before | **Consecutive handoffs** | **Bypass limit up to 64** | Prefetch of the successor's stack and locks |
|---|---|---|---|---|
| `ledger_function` | 101,894; 110,728; 115,886 | 106,447; 111,528; 120,786 | 120,207; 119,796; 110,769 | 123,885; 111,401; 110,478 |
| One merchant | 12,465; 13,263; 14,034 | 14,539; 11,965; 15,256 | 15,597; 14,834; 14,256 | 16,159; 14,404; 17,174 |
| `plain_select` | 39,263; 43,338; 52,556 | 52,321; 51,222; 43,643 | 47,135; 50,296; 48,333 | 46,338; 48,176; 46,315 |
| `transfer`, `exclusive` | 49,273; 67,757; 68,073 | | 58,538; 71,530; 72,181 | |

CPU steal was up to 5% for `ledger_function`, and 5 to 7% in the first round of `transfer`. A timeout ended each round before its final
ledger check, so **these runs are unchecked**. The same variants passed that check with 500,000 accounts on a loaded machine.

- **Consecutive handoffs**: a loop runs up to 64 of them per poll with no I/O event between. The local handoff falls to 13 to 14 µs
  (`plain_select`: 23 to 29 µs), and the busiest row's median queue from about 1,700 to 50. That row no longer limits `ledger_function`;
  the ranges of the rates still overlap.
- **Bypass limit**: the first waiter is passed over once for every eight waiters, from 16 to 64 times. With one merchant, a change of loops
  costs over 240 µs instead of 60 µs, because the other core is asleep and its caches are cold. The gain on the quiet machine is inside the
  noise, and the p99 with one merchant rises from 221-285 to 276-303 ms. It was kept for machines without idle cores: there, switching
  every 50 ms, the mean cycle fell from 119 to 105 µs (161 µs before both changes), and from 352 to 274 µs in `plain_select`.
- Prefetch: about 2 µs of the median hold, and inside the noise of the rates. Dropped.
- A time slice of 1 ms for a new holder: no consistent change. Dropped.
- No erasure of published row cache entries during a commit: 2 µs of the handoff, but that work must then run elsewhere. Dropped.

## The remaining limits

| Workload | Cycle | Cause |
|---|---|---|
| One merchant | 9 + 54 µs, so 16,000/s | The handoff includes the rest of the releasing commit. The hold is two updates, two inserts, four foreign key checks and sequencing. Its profile is flat: the largest function of a call is `RowCache::FindEntry`, with 8%. A free handoff would give 18,500/s |
| `plain_select` | 25 + 187 µs | Threads sleep on the mutexes of the sequenced prefix. In 2 s on the loaded machine, calls slept 10,400 times on a segment's index and 4,900 times on that of `PendingRecords`. An index with lock-free reads is the next step |
| `transfer`, `exclusive` | 12 + 147 µs, so 76,000/s at the row's share of 8.3% | The hold includes the client's turn between `UPDATE` and `COMMIT`. 85,000/s allow 142 µs, less than the hold alone |

## Later attempts

- **Lock-free reads of the sequenced prefix.** A segment is now an append-only hash table, which sequencing fills from hashes computed outside
  its mutex. A scan filters the 16-byte key prefixes of the unpublished writes into a heap. A skip list would serve scans better, but every
  commit would pay for its insertions under the row lock; it was not built. `plain_select` made 50,230, 56,827 and 68,198/s with a correct
  ledger, against 47,135 to 50,296 above. The two series are from different machines and builds, so the gain of this change alone is unknown.
- **Spinning on the holder's socket** for up to 60 µs, instead of testing it between other work. Exclusive `transfer` made 77,054, 77,431 and
  76,002/s against 70,053, 74,447 and 73,779 in alternation. Dropped: 4% does not reach 85,000/s, and its cost to the loop's other clients was not measured.

## Wrong guesses

The engine reads of the postings' absent keys were the first suspect. They take about 7 µs of the hold with 200,000 accounts, so a cache of
absent ranges was not built. The constraint check before a lock wait is outside the cycle, because its transaction does not yet hold that lock.
