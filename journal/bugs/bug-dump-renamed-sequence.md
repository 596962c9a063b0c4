# A dump loses a table whose default names a sequence that 0.1.0 renamed or dropped

## Found by

An independent model tester (upgrade).

## Symptom

The restore fails at a default with `currval` or `setval`, because the sequence does not exist, and lacks the table.
A sequence that keeps its name, or is renamed after the upgrade, is not affected.

## Cause

Release 0.1.0 tracked only the argument of `nextval`, so the default keeps the former name.

## Fix

In a database that 0.1.0 created, a name without a sequence is printed as `('name'::text)::regclass`, which is resolved at each evaluation.
The table and its rows restore, and the default fails with 42P01, as in the source.

## Failed attempts

None.

## Cost

The restored default resolves the name with the writer's `search_path`.

## Tests

`upgrade/dump_loses_table_with_renamed_sequence`.
