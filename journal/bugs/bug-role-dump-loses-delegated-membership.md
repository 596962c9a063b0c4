# A dump of the roles loses a delegated membership

## Found by

An independent model tester (access).

## Symptom

`GRANT ... GRANTED BY manager` failed with 42501, so the application's login lacked its role.

## Cause

`pg_dumpall` 15 sorts grants by name, so the grant can precede the manager's `ADMIN OPTION`.

## Fix

For a superuser, a grantor without the option stands for the first superuser.

## Cost

Such a grant outlives the manager's option. PostgreSQL 18 refuses the statement, and version 15 accepts it.

## Tests

`access/role_dump_loses_delegated_membership`.
