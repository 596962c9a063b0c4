# A savepoint rollback undoes the `SET CONSTRAINTS` of a released savepoint

## Found by

It was a known issue without a test; a comparison with PostgreSQL 15 reproduced it.

## Symptom

After `SET CONSTRAINTS` in an inner savepoint and its release, a rollback to the outer one restores the earlier mode. PostgreSQL keeps the new mode.

## Cause

Every savepoint saved the modes. In PostgreSQL, `SET CONSTRAINTS` saves them in the innermost savepoint only.

## Fix

`TransactionBlock::SaveConstraintModes` does the same.

## Failed attempts

None.

## Cost

None.

## Tests

`triggers/savepoint_rollback_restores_released_constraint_mode`.
