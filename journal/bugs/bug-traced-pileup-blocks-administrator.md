# A pile-up with trace comments blocked the administrator

## Found by

An independent model tester (memory).

## Symptom

With a different comment in each waiting statement, `SELECT 1` and the query of `pg_prepared_xacts` got 55P03 after 30 s. Release 0.4.0 answered at once.

## Cause

Comments were part of the class. The first 32 waiters occupied all classes, and every other statement shared the overflow class with the pile-up.

## Fix

Classes ignore comments. Lock waits are not charged to a class of texts, and so not to the overflow class. Superusers and members of `pg_monitor` never join that class.
The cost: their statements with thousands of different texts are not queued.

## Tests

`resources/traced_pileup_blocks_administrator`.
