# A dump loses a table whose default names a sequence that 0.1.0 renamed or dropped

## Found by

An independent model tester (upgrade).

## Symptom

The restore fails at a default with `currval` or `setval`, because the sequence does not exist, and lacks the table.
A sequence that keeps its name, or is renamed after the upgrade, is not affected.

## Cause

Release 0.1.0 tracked only the argument of `nextval`, so the default keeps the former name.

## Fix

None; the bug is open. Set or drop the default before the dump.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`upgrade/dump_loses_table_with_renamed_sequence`, marked `open`.
