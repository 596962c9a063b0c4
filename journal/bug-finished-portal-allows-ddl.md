# DDL ignored a finished unnamed portal

## Found by

An independent model tester (client record).

## Symptom

`ALTER TABLE` or `TRUNCATE` in a named portal succeeded while the unnamed portal of a finished `SELECT` used the table. PostgreSQL gives 55006.

## Cause

`ListUncommittedCursorPlans` listed only named portals.

## Fix

It also lists the unnamed portal, unless that is running.

## Failed attempts

None.

## Cost

The DDL fails until the portal is closed or replaced.

## Tests

`record/finished_portal_allows_alter_table`.
