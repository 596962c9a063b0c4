# Replacing a function misses a dynamic call that directly follows a word character

## Found by

An independent model tester (SQL fixes).

## Symptom

A unique index admits a duplicate if its function executes `%sadd_fee($1)`, `\x20add_fee($1)` or `SELECT"add_fee"($1)`.

## Cause

`CanCallRoutine` and `CanLiteralCallFunction` require a separator before the name.

## Fix

None. The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`schema/rebuild_misses_call_adjacent_to_word` (open).
