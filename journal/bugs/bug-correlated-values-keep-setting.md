# VALUES in a correlated subquery kept an earlier value of a setting

## Found by

An independent model tester (SQL fixes).

## Symptom

Beside `set_config`, `current_setting` in such a list returned its first value for every outer row.

## Cause

`CanStoreForAllOuterRows` inspected the conditions but not the rows, so they were hashed once.

## Fix

It inspects both.

## Failed attempts

None.

## Cost

Such a list is evaluated for each outer row if the statement calls a volatile function.

## Tests

`sqlcheck2/correlated_values_keep_earlier_setting`.
