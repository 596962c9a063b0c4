# An unrelated setting rebuilds a hash table

## Found by

An independent model tester (plans).

## Symptom

A statement that set an audit variable for each row took over 5 s instead of 20 ms, because its subquery compared a column with `now()`.

## Cause

Since [an earlier fix](bug-inner-hash-table-ignores-setting-change.md), any change discarded each hash table with a stable expression.

## Fix

The table stays while its row-independent stable expressions keep their values. See [the decision](../decisions/settings-and-statement-caches.md).

Open: with a routine, a subquery or a stable function of a column, any change still discards it. A fix must record the settings that the build reads, and was not attempted for lack of time.

## Cost

One evaluation of those expressions for each change of a setting.

## Tests

`queries/unrelated_setting_rebuilds_inner_hash_table`, and the open `queries/unrelated_setting_rebuilds_hash_table_with_routine`.
