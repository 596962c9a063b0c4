# A waiter against a stream of compatible requests

## Problem

A schema change waits for writers, an exclusive advisory lock for shared ones, and `FOR UPDATE` for reservations. If new compatible
requests are always granted, the waiter starves. If they always queue, one prepare that stays open for hours stops a table or a row for hours.

## Options

These were compared by their behavior, so they have no rates.

| Option | Result |
|---|---|
| Always queue, as PostgreSQL does | The waiter turns a forgotten prepare into an outage. The deadlock search also needs queue-order edges. Not built |
| Never queue | Release 0.1.0 for advisory locks. An exclusive request starved although each shared holder kept the lock for 0.1 s |
| Queue during windows, of only 20 ms while a prepare blocks the waiter | Release 0.1.0 for table locks. `ALTER TABLE` starved under two-phase traffic with prepares of 0.1 s |
| **Queue during a window only if it can succeed** | One class, `PriorityWindow`, for tables, rows and advisory locks. Both requests above are granted after 0.1 s |

A window opens only if every blocker is younger than 3.2 s, and the blockers of the previous window have ended. It lasts 0.1 s, doubles up
to 3.2 s, and is followed by four times its length without one, so one waiter holds others back for at most a fifth of each cycle. A wait
for a window ends by itself, so the deadlock search ignores it.

The cost: a continuous stream of overlapping holders that each take more than 3.2 s starves the waiter until its `lock_timeout`.

## Wrong guess

Release 0.1.0 took "prepared" to mean "long". Most prepares last milliseconds, and an idle open transaction can last for hours. The age
of a blocker predicts its remaining time; its state does not.

## Requests that do not wait, and the order of holders

`NOWAIT` and try-locks first followed the window too, so their result depended on the time since the waiter arrived. They now fail on any
conflicting waiter, as in PostgreSQL 15. (PostgreSQL 18 lets a holder pass a waiter that it blocks.) That cannot cause an outage, since
the caller has asked not to wait.

The deadlock search first had an edge to every holder of a row. That finds an inevitable deadlock sooner, but aborts a transaction that
PostgreSQL commits if the waiter times out behind an earlier holder. It now follows only the oldest holder.
