# The hash table of a join in a subquery ignores a changed setting

## Found by

An independent model tester (plans), in the fix for [sequences](bug-serial-column-makes-subquery-quadratic.md).

## Symptom

A statement that set the tenant for each outer row returned the rows of the first tenant for the second.

## Cause

The hash table of a view was built again, but from the unchanged hash table of the join inside it.

## Fix

If the statement calls a volatile function, every hash table with a stable expression follows the settings, if it is in a correlated subquery or below another such table. One with side effects is still built once.

## Cost

Such a table is built again after each change of a setting.

## Tests

`queries/inner_hash_table_ignores_setting_change`.
