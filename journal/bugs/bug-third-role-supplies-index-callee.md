# A third role supplies the callee of an index function

## Found by

An independent model tester (access).

## Symptom

An index function calls an undefined, unqualified name. A third role defines it, and a writer with that schema in its path runs it as the table's owner.

## Cause

[`CheckObjectIsTrusted`](bug-owner-name-check-gaps.md) accepts a third role's object if its name is unambiguous. The catalog cannot distinguish it from an
intended callee that another role maintains, because a body resolves its names when it runs.

## Fix

None.

## Failed attempts

Accepting such an object only in the schema of the table or of a running function was built and undone. It left the hole open for a role with `CREATE` on
those schemas. And an independent model tester (access fixes) found that every write of a non-owner failed with 42501 if the callee was in `public`, if a
partition was in another schema, or after `SET SCHEMA`. An insertion into partitions in 20 schemas took 2.9 s, against 0.5 s on 0.2.0 (one run each).

## Cost

None.

## Tests

Open: `access/third_role_supplies_index_callee` and `access/third_role_supplies_callee_in_owner_schema`.
`access/index_callee_in_shared_schema_blocks_writes` fails with the undone rule.
