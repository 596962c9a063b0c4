# DDL on partitions and composite types checks other privileges than PostgreSQL

## Found by

An independent model tester (review of the access and lock fixes).

## Symptom

`access/ddl_privilege_checks_differ`: a role created an index in a partition's schema without `CREATE`, and renamed a `CHECK` constraint of another
owner's partition. Renaming an own composite type, and a redundant `SET NOT NULL`, gave 42501.

## Cause

[The earlier checks](bug-ddl-omits-privilege-checks.md) omitted the first two cases, and were too wide for the others.

## Fix

Each partition that gets a new index needs `CREATE` on its schema, and renaming a `CHECK` needs the ownership of all partitions. The two refusals are removed.

## Failed attempts

None.

## Cost

The schema of a partition is checked after its index is built. Speed not measured.

## Tests

The reproduction. For an invalid `GRANT` by a role that is not the owner, it expects the documented 42501 in place of PostgreSQL's 42704 or 0LP01.
