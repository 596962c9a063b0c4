# A writer's objects ran as the table's owner

## Found by

An independent model tester (access).

## Symptom

A role with only `INSERT` became a superuser: `access/index_function_gives_writer_owner_privileges`. The review of the other changes of role
showed the same with `DELETE` on a parent whose child has a `BEFORE` trigger.

## Cause

Index functions, referential actions and `REFRESH` run as the table's owner, but resolved names in the caller's search path and temporary
schema. A temporary domain named `text` therefore ran its constraint as the owner, even in a function with `SET search_path`.

## Fix

All three use `RunAsRole`, which records the callers that lack the owner's privileges in `NameTrust::untrusted_role_ids`. An unqualified
name of a relation, type or routine that resolves to an object of such a role fails with 42501. The check is lifted inside a routine that
the caller can replace anyway. The roles are part of the path, so no cached plan crosses the change.

This first check had [two gaps](bug-owner-name-check-gaps.md).

## Failed attempts

Considered and not built: running as the writer, as PostgreSQL does, breaks the promise of the manual and leaves the cascades open.
Searching the temporary schema last does not help, because the caller can empty the rest of the path.

## Cost

Such a function must qualify the name of an object of its caller, such as `pg_temp.context`. Each calling role has its own compiled copy of
it. Speed: not measured.

## Tests

`tallydb_owner_privileges.sql`, and the reproduction.
