# DDL ignored a finished unnamed portal

## Found by

An independent model tester (client record).

## Symptom

`ALTER TABLE` or `TRUNCATE` in a named portal succeeded while the unnamed portal of a finished `SELECT` used the table. PostgreSQL gives 55006.

## Cause

`ListUncommittedCursorPlans` listed only named portals.

## Fix

None; the bug is open.

## Failed attempts

Listing the unnamed portal too [refused DDL that PostgreSQL accepts](bug-unnamed-portal-blocks-unrelated-ddl.md), also through JDBC. That was worse, so it was undone.
A second attempt made the same change, and the test of that regression caught it. Protecting only the scanned tables would still refuse DDL where PostgreSQL has removed a join or folded a condition.
The accepted DDL is correct, because the portal has no row left to read, so each false refusal is worse than the bug.

## Cost

None.

## Tests

`record/finished_portal_allows_alter_table`.
