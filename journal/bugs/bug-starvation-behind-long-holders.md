# A waiter starves behind long overlapping holders

## Found by

The design of [lock fairness](../decisions/lock-fairness.md).

## Symptom

`transactions/long_overlapping_holders_starve_waiter`: DDL, an exclusive advisory lock and `FOR UPDATE` on an escrow row reach `lock_timeout`
behind holders of 6 s each. `transactions/statement_that_passes_ddl_causes_deadlock` has the same origin: a statement that passes waiting DDL
can join a deadlock that PostgreSQL's queue prevents. Neither loses data or gives a wrong result.

## Cause

A waiter holds back compatible requests for at most *D* = 3.2 s, so that a forgotten prepare delays only the requests that conflict with it.

## Fix

None. No lock manager has both properties, for any *D*:

1. A request that conflicts with no holder is granted within *D*.
2. A waiter is granted if every holder ends.

Let a compatible request arrive every *D*, and let each keep the lock for 3 *D*. By (1), consecutive grants are at most 2 *D* apart, so each
precedes the release by the previous holder. The lock is never free, although every holder ends. That contradicts (2). Aborting a holder is no
alternative, because it can be prepared.

Dropping (1) only for holders that will end is impossible too: until its decision, a slow prepare cannot be distinguished from a forgotten
one. The deadlock also follows from (1): the granted statement takes further locks, which the lock manager cannot know at the grant.

We keep (1). Without it, one migration beside one forgotten prepare stops every payment; without (2), one statement fails with 55P03.

## Failed attempts

One was built and reverted. A waiter marked each connection whose holder was older than *D*, and that connection's next request waited behind the waiter, for at most twice that age. The aim was to drop (1) only for recurring reports.
An independent model tester (SQL) broke it: a short payment that waits for a prepare's row is also an old holder of the table lock. After a pile-up of 10 s beside DDL that waited behind an open reader, the whole pool was marked, and no payment
committed for another 10 s (release 0.4.0: no gap). Excluding lock waits from the age would still delay a payment on a pooled connection that has run a report. Payments must not wait behind DDL for a former holder's age, and the starvation costs less.

Queueing every request behind unprepared holders, as PostgreSQL does, was not built: a migration beside one `pg_dump` or idle transaction would stop all payments. A longer first window only moves the deadlock to a later arrival.

A window that grows with the age of past holders only makes *D* unbounded: after one prepare of an hour, the next would stop the table for as long.

For the deadlock, undoing the statement that has passed the DDL was rejected: its transaction can have returned rows under that lock by the time that the cycle closes.

## Cost

None.

## Tests

Both reproductions are marked `open`. `transactions/waiting_ddl_stops_pooled_payments` fails with the reverted attempt.
