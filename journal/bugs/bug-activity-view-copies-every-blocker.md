# `pg_stat_activity` copied every pair of a waiter and a blocker

## Found by

An independent model tester (payments).

## Symptom

`payments/activity_view_exhausts_memory_beside_prepares`: with 1,000 waiters and 5,000 prepared holders, one query took 1.4 GB.

## Cause

`ListLockWaits` always included the blockers.

## Fix

It lists only the waiters. `pg_blocking_pids` and `tallydb_lock_waits` get the blockers of one connection at a time, and the view checks interrupts
between them.

## Failed attempts

None.

## Cost

None known.

## Tests

That reproduction, and `test_activity_view_does_not_copy_blockers` in `tests/clients/test_greedy_statements.py`.
