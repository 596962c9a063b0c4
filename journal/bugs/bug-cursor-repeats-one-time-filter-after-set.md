# A cursor repeats a one-time filter after `SET`

## Found by

An independent model tester (cursors and triggers).

## Symptom

A cursor has a condition on `current_setting` without columns, and its loop changes that setting. The loop updates 1 of 200 rows, without an error. PostgreSQL updates all.

## Cause

`DisableStableCaches` also applies to a condition without columns, which PostgreSQL evaluates once, unless it belongs to a policy.

## Fix

The change that caused it was undone before any release.

## Failed attempts

None.

## Cost

[A cursor keeps a setting](bug-cursor-keeps-setting.md) again, as in 0.2.0.

## Tests

`regressions/cursor_repeats_one_time_filter_after_set`.
