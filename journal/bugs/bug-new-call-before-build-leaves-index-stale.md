# A build misses a callee that another transaction replaces

## Found by

An independent model tester (grouping sets and function indexes).

## Symptom

One transaction replaces a function, a second adds a call of it, and a third builds an index or creates the first partition. The unique index then admits a duplicate. Release 0.2.0 has this bug too.

## Cause

`LockIndirectCallees` (src/sql/ddl/stale_indexes.cc) does not list the callees again after a wait. It also omits those of the parent's index, which no build has locked if the parent had no partition.

## Fix

`LockIndexRoutines` lists the callees again after a wait, and locks all of them for the first partition.

## Failed attempts

None.

## Cost

None.

## Tests

`schema/new_call_before_build_leaves_index_stale`.
