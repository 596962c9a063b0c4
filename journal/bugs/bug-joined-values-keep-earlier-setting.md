# Joined VALUES in a correlated subquery keep an earlier value of a setting

## Found by

An independent model tester (SQL fixes).

## Symptom

Beside `set_config`, `current_setting` in such a list returns its first value for every outer row.

## Cause

The hash table of the join read no outer slot, so it was built once.

## Fix

`RefreshStoredValues` makes a hash table of `VALUES` with a stable call depend on the invocation of its correlated query.

## Failed attempts

None.

## Cost

If the statement calls a volatile function, such a list is hashed for each outer row. Not measured.

## Tests

`equivalence/joined_values_keep_earlier_setting`.
