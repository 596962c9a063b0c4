# Small transactions exhaust a memory budget of 512 MB

## Found by

The long test `test_constraints_hold_under_concurrent_writers[mixed]`, on a busy 32-core machine.

## Symptom

DDL between two workloads failed with 53200 while no transaction was open. The primary used 603 MiB, and each replica under 70 MiB.
That happened in two of three runs, one of them on 29b0dfff. In the third, the usage fell from 595 to 379 MiB without a refusal of DDL.

## Cause

Each thread's statement cache counted only the text of its statements, and shrank only at an insertion.

## Fix

The caches [count measured bytes](../decisions/statement-cache-memory.md), and the governor evicts their entries.

## Failed attempts

None was made.

## Cost

None.

## Tests

`resources/small_transactions_exhaust_memory_budget` and `test_plans_of_short_statements_stay_within_the_memory_budget`.
