# Escrow locking

## Problem

One prepared credit to a busy merchant stopped every transfer to it until the decision. Release 0.1.0 also deferred increments on
contended rows by itself ([contended-rows.md](contended-rows.md)), so the meaning of an `UPDATE` changed with the load: it stopped
excluding other writers, and orchestrators that locked in one order deadlocked across groups.

Deferral was removed. `exclusive` is the default, and a table opts into `escrow`, whose rules do not depend on the load.

## Decisions

The rejected options were not built, so they have no figures.

| Question | Chosen | Rejected |
|---|---|---|
| What a reservation is | Deltas and ranges as 128-bit integers, applied through a codec for single columns | The statement's expressions: a decision after a promotion would need the plan and the catalog, and could fail |
| Where it lives | In the write set, cumulative for the row | A separate list, which would repeat statement visibility and savepoints |
| What a commit logs | The row's image | The delta: replicas, the change stream and recovery would have to read before they write |
| The test for a grant | Two sums and two multisets of bounds, logarithmic in the holders | A visit to each holder, with 1,000 prepares on the row. Testing only the new request: a later debit with a weaker bound would invalidate an earlier `WHERE balance >= 50` |
| An undecided request | The releasing thread tests the first waiters, and grants directly | Waking all of them to try again, on every commit of a busy payer |
| Errors | SQL evaluates the real constraint once the outcome is certain | A second source of error messages in the lock table |

## Results

Four nodes and `tallydb bench` on one 32-core AMD EPYC virtual machine, 500,000 accounts, 100,000 merchants, 3,000 connections, closed
loop. Three alternating runs of 3 s, each with the ledger check; the first round had CPU steal.

| Workload and mode | Commits/s |
|---|---|
| `transfer`, `exclusive` | 56,537; 73,170; 73,344 |
| `transfer`, `escrow` | 100,887; 110,264; 107,005 |
| The same with 1,000 open prepares on the five busiest rows | 102,625; 102,968; 104,321 |
| `transfer_credit_first`, `escrow` | 97,297; 104,049; 109,658 |
| `transfer_two_phase_hot`, `escrow` | 64,570; 64,252; 67,651 |

The `escrow` runs used the last handoff variant of [transaction-scheduling.md](transaction-scheduling.md), which was not kept.

The fault audit ran for 70 s in each mode without a violation: 15,479 acknowledged commits and 911 `COMMIT PREPARED` under `escrow`, and
10,987 and 663 under `exclusive`.

A fee account that every transfer credits keeps 69% of the rate per round trip on 32 cores (52,333/s in six round trips, against 91,246/s in five);
the target was 80%. Its script also writes a second ledger row. I suspected the row's shard mutex, under which every such commit sequences. But 8 cores give 67% too, and
there the profile is flat, with 0.7% in mutex waits and 36% in pgbench.

On 8 cores the busy row is not the cause. With 512 connections, the medians of five alternating runs were 24,763/s for `transfer`, 17,896 with the fee,
18,238 with the fees spread over 5,000 accounts, and 18,868 without the second ledger row. The machine is CPU-bound, and the script writes five rows
instead of three. Six runs of `busy_rows` there, in both orders, gave 81% at 512 connections and 82% at 3,000. The control with spread fees has not run on 32 cores.

## Wrong guesses

- No table can be in `escrow` before an upgrade is finalized. The parameter was accepted earlier, and a prepare record in the old format
  then lost its reservations. Such updates now take the exclusive lock until the finalization.
- Reservations in the write set need nothing at `ROLLBACK TO SAVEPOINT`. The row's totals must be reduced too, or the undone debit keeps
  others waiting.

## Against PostgreSQL, with 2,000,000 accounts

On one 32-core machine with four nodes, the client and 2,000,000 accounts: the median and range of three alternating runs of 2 s (pgbench: 3 s).
TallyDB has 3,000 connections, and PostgreSQL the better of 32 and 256, with one synchronous replica.

| Workload | Mode | TallyDB | PostgreSQL 18 | Ratio |
|---|---|--:|--:|--:|
| `transfer` | `exclusive` | 80,490 (74,176 to 83,484) | 6,697 (6,541 to 7,240) | 12 |
| `transfer` | `escrow` | 119,611 (117,762 to 123,801) | The same | 18 |
| The same after a failover, with 1,000 open prepares on the five busiest rows | `escrow` | 121,594 (112,342 to 124,356) | | |
| `transfer_credit_first` | `escrow` | 124,184 (114,594 to 124,822) | | |
| `transfer_two_phase_hot` | `escrow` | 74,510 (73,405 to 75,478) | 3,702 (3,494 to 4,014) | 20 |
| `transfer` from pgbench; PostgreSQL splits each balance over 32 rows | `escrow` | 91,246 (84,428 to 101,994) | 21,303 (19,928 to 21,971) | 4.3 |
| `transfer_with_fee` from pgbench: every transfer also credits one fee account | `escrow` | 52,333 (52,330 to 54,871) | | |
