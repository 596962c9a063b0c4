# Each DDL statement left the plans of all running routines in memory

## Found by

`run.py constant_size` on nodes of 180 and 256 MiB.

## Symptom

While partitions were replaced under load, the kernel killed the smaller primary, and the larger one refused `CREATE TABLE` with 53200 after it had evicted its caches.
In heap profiles, compiled routines and their plans grew from 25 to 90 MiB during one rotation of four statements, with 13 SQL threads.

## Cause

Each thread's `RoutineCache` kept up to 17 catalogs, and estimated their size as 100 times the text of the bodies. With partitioned tables it was over 1,000 times.
The memory governor cannot evict from that cache.

## Fix

A compilation erases all schema versions except the current one and the most recently used other one. That one is erased after 256 to 512 calls on the thread without a use.

## Failed attempts

None. Keeping only one version, as the statement cache does, was rejected: a statement that began before DDL would then compile its inlined functions again for each row.
**Wrong guess:** that the kill came only from a memory limit below the documented bound. It occurred 30 s after the first rotation.

## Cost

One comparison for each call. The plans of the current version are still estimated from the text, and an idle thread keeps two versions.

## Tests

`test_ddl_releases_the_plans_of_a_function` in `tests/clients/test_greedy_statements.py`. With ten queries and 17 versions, the memory grew by 144 MB without the fix.
