# An import loop keeps the count of a small range

## Found by

An independent model tester (plans), in the fix for [concurrent inserts](bug-concurrent-insert-changes-plan-of-equal-calls.md). No release had it.

## Symptom

A loop that looked up and inserted 20,000 rows exceeded 15 s if its merchant already had 32 to 63 rows.

## Cause

A stored count was replaced only if most of the 64 probed entries were the transaction's own writes. The committed entries came first.

## Fix

One own write in a full probe replaces the count.

## Cost

None.

## Tests

`queries/import_loop_keeps_count_of_small_range`.
