# Replacing a function misses a dynamic call that directly follows a word character

## Found by

An independent model tester (SQL fixes).

## Symptom

A unique index admits a duplicate if its function executes `%sadd_fee($1)`, `\x20add_fee($1)` or `SELECT"add_fee"($1)`.

## Cause

`CanCallRoutine` and `CanLiteralCallFunction` require a separator before the name.

## Fix

Both also search the text with numeric escapes decoded and `format` specifiers replaced by a separator. An opening quote is a separator too.
A substring match was rejected without being built: it would rebuild unrelated indexes with the path of the session.

## Failed attempts

None.

## Cost

None.

## Tests

`schema/rebuild_misses_call_adjacent_to_word`.
