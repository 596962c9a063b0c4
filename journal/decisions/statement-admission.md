# Admitting statements

## Problem

The [governor](resource-limits.md) refuses a client that grows. A statement that only waits does not grow, but keeps about 30 KB of stack and routine state.
11,900 of them behind one prepared row got each primary killed. Prepares last for hours, so the remedy must hold for hours too. It must not delay the
decision, a lock holder or an administrator, and a forgotten prepare must not stop the statements that do not conflict with it.

## Options

1. **Refuse a lock wait when memory is exhausted.** It never delays another statement, but a pile-up of 20 s becomes thousands of errors, and it misses joins. It remains as the last resort.
2. **One queue for all statements.** Behind a prepare it never advances, and then also holds the orchestrator's query of `pg_prepared_xacts`. Not built.
3. **Unwind a waiter and repeat it later.** It frees the most, but the statement can have written rows, advanced sequences or sent notices. Not built.
4. **Queue before the message is read, without a fiber.** It saves the stack, but cannot recognize a decision, and needs a second path for cancellation and timeouts. Not built.
5. **One queue for each statement text and event loop.** Chosen at first, and kept for statements that do not wait for locks. Behind a prepare it was an outage for all payments with that text.
6. **Behind lock waiters, one queue for each text and list of arguments, and option 1 for the rest.** Chosen. Only running a statement tells whether it blocks, and a blocked one costs memory.
   So a node that is out of memory must either delay statements that would not block, or refuse those that do. It now refuses, unless an identical statement has already blocked.
7. **Queue those that share the argument values common to the waiters of one lock.** It would also queue calls with a request id. Not built: if the row is not among the arguments, it is option 5 again.

## Design

A fiber charges its statement at each suspension with its stack depth and heap growth, so every kind of wait counts, and a statement that never suspends costs nothing.
The counters are thread-local. Below half of the share, a statement is not even classified.

A new statement waits only if its own class is large. So other texts run, and an application that connects as a superuser is still bounded.
Each statement has two classes: its text with its arguments, and its text alone, which is not charged for lock waits. The class of arguments ignores comments, which carry trace ids, and aliases.
Parse and Describe are admitted like executions. `COMMIT` and `PREPARE TRANSACTION` are classified, so that their lock waits can be refused.

Identical statements can need different rows. For them, a queue that has not advanced for 100 ms starts its newest statement with a token. A statement that ends within 100 ms
passes the token to the next, and a slower one drops it, because joins would otherwise gain ten tokens a second. This also ends a deadlock that involves the queue and a client's second connection.
The price is that a long pile-up grows by ten statements a second on each loop, until the last resort refuses them.

Each queued statement has a fiber of its own. When the queue drains, all of them would touch their stacks and return to the pool, so above the governor's target
such a fiber releases its unused pages.

A statement that has waited for a lock for a second releases them too. Most of its resident stack is what the parser or an earlier statement has used. This alone took 4,000 waiters
(`resources/idle_fiber_stacks_exhaust_memory`) from 231 MB to 135 MB. Release 0.4.0 reached 230 MB on the same loaded machine, above its bound of 224 MB.

## Results

One run each of option 5, on a machine that other work had loaded. The results of option 6 are in [its bug](../bugs/bug-admission-queue-delays-unlocked-rows.md).

| Load | Bound, MB | Before | Peak, MB | Refusals |
|---|--:|---|--:|--:|
| 11,900 calls behind a prepare | 514 | Killed | 393 | Not recorded |
| 3,000 joins, three times | 384 | Killed | 322 | 0 |
| 1,500 calls of 200 KB, in nine forms | 224 | 268 in one form | 140 to 160 | 0 |
| The same in transactions that already hold a lock | 224 | | 189 | 844 |

A second run of the joins, with heap profiling, peaked at 326 MB and had 7 refusals. Its largest profile had 229 MB in running statements, which are charged, 19 MB in sessions, and nothing else of note.
Joins that start while memory is free grow afterwards, so about 0.7% still reach the limit of temporary files.

With 3,000 connections and a budget of 4 GB, the functions of admission had 0.08% of the server's 66,000 CPU samples under `transfer` at 36,000 commits/s.
Under `ledger_uuid` with one merchant, where nearly all connections wait for one row, they had 0.5% of 57,000, almost all in the first access to the session after a resumption.

## Wrong guesses

- `lock_timeout` ended every wait in the queue. Its default of 30 s then failed 312 joins that had waited for no lock. It now applies only behind a lock waiter.
- Lock holders were refused only after the caches had shrunk to their minimum. They allocated faster than that, and reached 242 MB. A quarter of the guarantee above the limit, they are now refused at once.
- At that limit, the administrator's query of `pg_stat_activity` failed, because its equal share among hundreds of accounts was below 320 KiB. A statement beside a pile-up now gets a quarter of the guarantee.
- The token was meant to keep payments to other rows running behind a queue for each text. Its test had one payer and no further arrival for the locked row. With 400 such arrivals a second, these took every token.
