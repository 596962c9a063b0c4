# An upgrade changes the result of the function of an index

## Found by

An independent model tester (domains).

## Symptom

A function of 0.2.0 has `COALESCE` of `amount[]` and `numeric[]`. After the upgrade its unique index misses a row and admits a duplicate.

## Cause

A body is analyzed as a query, which [now rounds the result](bug-array-result-loses-domain.md). The index is neither rebuilt nor marked with `indcheckxmin`.

## Fix

None: the bug is open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`upgrade/upgrade_changes_result_of_index_function`, marked `open`.
