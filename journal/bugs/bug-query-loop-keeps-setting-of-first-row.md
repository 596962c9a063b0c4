# A `FOR` loop over a query keeps a setting of its first row

## Found by

An independent model tester (cursors and triggers).

## Symptom

After `SET` in the body of the loop, `current_setting` in an expression of the select list returns the earlier value. PostgreSQL returns the new one after the prefetched rows.

## Cause

A stable expression without columns is computed once for each execution.

## Fix

In release 0.3.0: None: the bug is open.

Since 0.4.0: see [the decision](../decisions/settings-in-open-queries.md).

## Failed attempts

Those for [cursors](bug-cursor-keeps-setting.md), which have the same cause.

## Cost

None.

## Tests

`regressions/query_loop_keeps_setting_of_first_row`.
