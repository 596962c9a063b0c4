# The retention recipe dropped every partition

## Found by

An independent model tester (payments).

## Symptom

`CALL rotate_transfers(current_date, NULL)` dropped all partitions (`payments/retention_recipe_drops_all_partitions`). A negative count
dropped today's.

## Cause

`CONTINUE WHEN` with a NULL condition went on to `DROP TABLE`.

## Fix

The procedure validates its arguments, and drops only under a condition that is true.

## Failed attempts

None.

## Cost

None. Users must correct their copies.

## Tests

The reproduction, and `test_retention_rejects_arguments_that_would_drop_current_rows`.
