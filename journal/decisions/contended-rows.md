# Contended rows

This describes release 0.1.0. [Escrow locking](escrow.md) has replaced its deferred updates.

## Problem

The busiest merchant receives 8.3% of the transfers. If its lock is held for *t* seconds per transfer, the whole server
commits at most 1 / (0.083 *t*) transfers a second: 40,000/s needs 300 µs, and 100,000/s needs 120 µs. A log sync with a
replication round trip takes about a millisecond, and one client round trip on a loaded machine 100 to 200 µs.

## Options and results

Four nodes and `tallydb bench` on one 32-core AMD EPYC virtual machine, 10,000,000 accounts, 3,000 connections, closed loop.
Each cell is three alternating runs of 3 s, each just after a restart; commit 03405ab. The first round had CPU steal. Each
row changes one setting from the defaults, except that the first also disables deferral.

| Design | Setting | `transfer`, commits/s | p99 ms | `transfer_returning`, commits/s |
|---|---|---|---|---|
| Locks held until the commit is durable | `early_lock_release = false` | 9,469, 8,773, 10,141 | 3,342 to 3,768 | 9,263, 9,195, 10,247 |
| Early release, every update exclusive | `defer_contended_updates = false` | 66,546, 61,449, 60,599 | 516 to 606 | 40,824, 45,787, 38,410 |
| No priority for lock holders | `lock_holder_priority_us = 0` | 95,116, 100,957, 91,225 | 64 to 65 | 35,910, 39,737, 30,486 |
| Defaults | | 74,895, 104,377, 97,750 | 52 to 75 | 40,008, 45,338, 41,904 |

By itself, at the median: early release gives 6.5 times, deferral 1.6 times and a ninth of the p99, and priority 1.17 times on
`transfer_returning`, where nothing commutes. [event-loop-polling.md](event-loop-polling.md) has the priority mechanism.

## Which deferral

Three designs were considered for release 0.1.0, and only the last was built. It was a mistake, and
[escrow locking](escrow.md) has replaced it and the setting `defer_contended_updates`.

1. *Escrow, as in Oracle's reservable columns.* The transaction does not see its own change and an `UPDATE` excludes nobody.
   Applications use `UPDATE accounts SET version = version + 1` as a mutex before they sum holds, so this changes results.
2. *Lazy locking without a lock.* Answer `UPDATE 1`, and lock at the next statement. It keeps the mutex, but a `DELETE` or a
   `FOR UPDATE NOWAIT` passes a transaction that was told that it has updated the row.
3. *A shared increment lock.* Other writers wait as they do in PostgreSQL, and only the order among increments is free. A
   transaction that does anything but commit first takes the exclusive lock, ignoring the other increment holders, who
   otherwise would deadlock with it.

Deferral starts only on a row that is measurably contended, so two sessions in a test, or in a terminal, block each other as
documented. The increment is computed and sequenced under the row's shard mutex. The reason is an estimate, not a
measurement: at 10,000 commits/s on one row, a 2 µs exclusive lock collides 2% of the time, each collision hands the lock
over through a thread wakeup of about 50 µs, and a queue then sustains itself.

An update that is followed by an `INSERT` therefore holds the exclusive lock for two round trips. Keeping it deferred across an `INSERT`
was not built. The row's lock is what makes a ledger's generated ids and timestamps increase in commit order for each account, and a
transaction that took the key's lock before the row's could deadlock where PostgreSQL does not.

## `SELECT ... FOR UPDATE` on the busy row

The reply must wait until the previous version is published, so the row commits once per commit group however early the lock
is released: `for_update_both` ran at 8,818 commits/s where `read_back` ran at 101,780. A busy primary also lets a group
collect records for up to 1 ms. Commit e89fe22 started a group at once when the holder of a contended lock waited for it.
On an 8-core machine with 1,000 connections, alternating, that gave 8,922, 8,804 and 8,867 commits/s against 7,237, 9,816 and
8,099: inside the range, so it was reverted. The cycle of 1.35 ms is the four nodes' syncs on one disk and two client round trips.

## Wrong guesses

- A key cached as absent could be reported absent without waiting for its writer. It cannot: the writer's entry can be
  published before the writer installs its version, so another session could read the row and then update zero rows.
- A commit that only locked a row needs to leave nothing behind. It must leave its log index, or the next holder's snapshot can
  miss what the first did under that lock.
