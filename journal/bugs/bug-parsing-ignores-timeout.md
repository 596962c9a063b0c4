# The parsing of a large statement ignores its timeout

## Found by

A model's tests of statements with large arguments.

## Symptom

A `CASE` with 100,000 branches and a `statement_timeout` of 100 ms fails with 57014 only after 1.2 to 2.6 s.

## Cause

`RunParser` makes one call of libpg_query, which has no cancellation point, and its session waits for that call.

## Fix

None. The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`runtime/parsing_of_large_statement_ignores_timeout` (open).
