# A waiter starves behind long overlapping holders

## Found by

The design of [lock fairness](../decisions/lock-fairness.md).

## Symptom

`recorded/long_overlapping_holders_starve_waiter`: DDL, an exclusive advisory lock and `FOR UPDATE` on an escrow row reach `lock_timeout`
behind holders of 6 s each. `recorded/statement_that_passes_ddl_causes_deadlock` has the same origin: a statement that passes waiting DDL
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

None was built. A window that grows with the age of past holders only makes *D* unbounded: after one prepare of an hour, the next would stop the table for as long.

For the deadlock, undoing the statement that has passed the DDL was rejected: its transaction can have returned rows under that lock by the time that the cycle closes.

## Cost

None.

## Tests

Both reproductions are marked `open`.
