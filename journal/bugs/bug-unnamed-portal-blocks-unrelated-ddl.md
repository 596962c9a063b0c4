# The unnamed portal blocks DDL on a relation that it does not scan

## Found by

An independent model tester (portals and dumps).

## Symptom

After `SELECT ... WHERE 1 = 0` in the unnamed portal, `ALTER TABLE` in a named portal fails with 55006. So do `DROP VIEW`, `REINDEX` and DDL on a
pruned partition after a query. PostgreSQL accepts them.

## Cause

`ListUncommittedCursorPlans` lists the finished unnamed portal, and `OpenTableGuard` protects every relation of its plan.

## Fix

The change that caused it was undone before any release.

## Failed attempts

None.

## Cost

[The earlier bug](bug-finished-portal-allows-ddl.md) is open again.

## Tests

`record/unnamed_portal_blocks_unrelated_ddl`.
