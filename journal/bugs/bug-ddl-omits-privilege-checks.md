# DDL and views omit privilege checks of PostgreSQL

## Found by

Two independent model testers (access, migrations).

## Symptom

A role without `CREATE` renames its function to `lower`, which a superuser then calls (`access/ddl_omits_privilege_checks`). A role removes a setting
that a superuser gave it, a former owner keeps column privileges, and any role's view reads `pg_authid` for a superuser
(`access/privilege_differences`).

## Cause

Each statement checked only the ownership of the named object. Sequences and `pg_authid` checked the current role, also inside a view.

## Fix

Renames, indexes, keys and column sequences need `CREATE` on the schema. Views and routines need `USAGE` on their types. Column changes and checks
need the ownership of each partition, and row triggers its `TRIGGER` privilege. `RESET ALL` keeps superuser settings, a new owner takes over column
grants, and a view's owner is checked for sequences and `pg_authid`.

## Failed attempts

None.

## Cost

Migrations that relied on a missing check get 42501. Speed was not measured.

## Tests

The two reproductions.
