# The `BEFORE INSERT` trigger of a moved row reads NULL from a generated column

## Found by

An independent model tester (review of write path and index fixes).

## Symptom

PostgreSQL 15 passes the value. Before [the fix for moved rows](bug-moved-row-keeps-stale-generated-column.md), it was NULL only if the update assigned an input.

## Cause

`AssignGeneratedColumns` assigns NULL, and `MoveRow` computes the column only after the trigger.

## Fix

A generated column that only the trigger can change keeps its old value until the trigger has run. It is still NULL there if the update assigns an input or has a
`BEFORE UPDATE` trigger; PostgreSQL's manual does not permit reading it in a `BEFORE` trigger.

## Failed attempts

None.

## Cost

None.

## Tests

`generated/moved_row_has_null_generated_column_in_trigger`.
