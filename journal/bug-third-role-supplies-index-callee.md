# A third role supplies the callee of an index function

## Found by

An independent model tester (access).

## Symptom

An index function called an undefined, unqualified name. A third role defined it in its own schema, and a writer with that schema in its path ran it as the
table's owner (`access/third_role_supplies_index_callee`). An automatic rebuild by the third role did the same.

## Cause

[`CheckObjectIsTrusted`](bug-owner-name-check-gaps.md) accepted a third role's object in any schema if its name was unambiguous.

## Fix

In an index function without `SET search_path`, such an object must be in the schema of the table or of a running function. Triggers and `REFRESH` are unchanged.

Still open: a third role with `CREATE` on one of those schemas (`access/third_role_supplies_callee_in_owner_schema`).

## Failed attempts

Considered and not built: refusing every third role also refuses an intended callee that another role maintains, which `tallydb_index_search_path.sql` requires.
The catalog cannot distinguish the two, because a body resolves its names when it runs.

## Cost

A write by a role without the owner's privileges fails with 42501 if an index function reaches a third role's object in another schema by an unqualified name.
So does that role's replacement of the callee, which `schema/callee_of_other_owner_leaves_index_stale` now expects until the function has `SET search_path`. Speed was not measured.

## Tests

`tallydb_owner_privileges.sql`, and the two reproductions.
