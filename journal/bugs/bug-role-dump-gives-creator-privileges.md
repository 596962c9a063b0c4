# After a restore of the roles, a creator inherits its roles

## Found by

An independent model tester (access).

## Symptom

A `CREATEROLE` role read the tables of every role that it had created.

## Cause

`pg_dumpall` takes each row of `pg_auth_members` of a version 15 server for a full membership.

## Fix

The table omits the creator's membership. Marking it by a special grantor was considered, but `pg_dumpall` 18 prints no grantor for this version.

## Cost

After a restore, only superusers administer those roles. The differential test compares the creator's option through `pg_has_role`.

## Tests

`access/role_dump_gives_creator_privileges_of_its_roles`.
