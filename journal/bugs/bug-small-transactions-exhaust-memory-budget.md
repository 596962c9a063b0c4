# Small transactions exhaust a memory budget of 512 MB

## Found by

The long test `test_constraints_hold_under_concurrent_writers[mixed]`, on a busy 32-core machine.

## Symptom

DDL between two workloads failed with 53200 while no transaction was open. The primary used 603 MiB, and each replica under 70 MiB.
That happened in two of three runs, one of them on 29b0dfff. In the third, the usage fell from 595 to 379 MiB without a refusal of DDL.

## Cause

Unknown. The memory remains in use after the governor has shrunk the caches.

## Fix

None; the bug is open. The long test is unchanged, so it can fail.

## Failed attempts

None was made.

## Cost

None.

## Tests

`constraints/small_transactions_exhaust_memory_budget`, marked `open`.
