# GRANT by a role that is not the owner fails

## Found by

A model that read the manual and the journal.

## Symptom

It gives 42501, where PostgreSQL warns if the role has any privilege on the object (`recorded/grant_by_other_role_fails`).

## Cause

`GRANT` and `REVOKE` shared the ownership check of `ALTER`. That lookup also ignored a foreign key's column privileges
(`access/foreign_key_ignores_column_privilege`).

## Fix

A foreign key accepts `REFERENCES` on each referenced column. `GRANT` is not fixed, and gives the documented 42501.

A second attempt was not made: a `REVOKE` that only warns leaves the privilege in place, and its audit record would need an outcome that is neither success nor failure.

[Two other refusals are fixed](bug-view-ignores-column-privileges.md), and three stay open (`access/sufficient_privileges_are_refused`). Each needs a privilege check to be
removed at run time: that of an unused `WITH` query, of an aggregate's functions, and of the scan of `pg_authid`. A mistake there would be an access hole.

## Failed attempts

The warnings 01007 and 01006 [were reverted](bug-audit-log-records-ignored-revoke.md).

## Cost

None.

## Tests

The three reproductions.
