# An unrelated setting rebuilds a hash table

## Found by

An independent model tester (plans).

## Symptom

A statement that set an audit variable for each row took over 5 s instead of 20 ms, because its subquery compared a column with `now()`.

## Cause

Since [an earlier fix](bug-inner-hash-table-ignores-setting-change.md), any change discarded each hash table with a stable expression.

## Fix

The table stays while its row-independent stable expressions keep their values. See [the decision](../decisions/settings-and-statement-caches.md).

With a routine, a subquery or a stable function of a column, the table records the custom settings that its inputs read, and stays at a change of any other. Open: a change of a built-in setting still discards it, because casts and functions read those from typed fields, which record nothing.

## Cost

One evaluation of those expressions for each change of a setting.

## Tests

`queries/unrelated_setting_rebuilds_inner_hash_table`, `unrelated_setting_rebuilds_hash_table_with_routine`, `hash_table_with_routine_follows_read_setting`, and the open `builtin_setting_rebuilds_hash_table_with_routine`.
