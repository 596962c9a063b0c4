# An index build deadlocks with the replacement of a function and its callee

## Found by

An independent model tester (grouping sets and function indexes).

## Symptom

A transaction replaces a function and then its callee. If `CREATE INDEX` on that function starts between them, the second replacement fails with 40P01. Release 0.2.0 only waits.

## Cause

`CompleteIndex` (src/sql/ddl/table_constraints.cc) keeps the locks of `LockIndirectCallees` while it waits for the index's own function.

## Fix

`LockIndexRoutines` replaces it. It releases the locks that it took before it waits for a function, and then lists the callees again.

## Failed attempts

None.

## Cost

A build lists the callees at least twice. Speed was not measured.

## Tests

`schema/index_build_deadlocks_with_two_replacements`.
