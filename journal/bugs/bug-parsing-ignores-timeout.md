# The parsing of a large statement ignores its timeout

## Found by

A model's tests of statements with large arguments.

## Symptom

A `CASE` with 100,000 branches and a `statement_timeout` of 100 ms fails with 57014 only after 1.2 to 2.6 s.

## Cause

`RunParser` makes one call of libpg_query, which has no cancellation point, and its session waits for that call.

## Fix

The text of a client or of `EXECUTE` above 64 KiB is parsed by a job that owns its data and its memory charge. The session polls its interrupts, and abandons the job. Stored definitions are parsed as before, because some of their callers discard errors.

## Failed attempts

None.

## Cost

An abandoned job keeps its thread and memory until the library returns. While two are running, further large statements wait, so a client that retries cannot accumulate them.

## Tests

`resources/parsing_of_large_statement_ignores_timeout` and `resources/interrupted_parses_leave_session_usable`.
