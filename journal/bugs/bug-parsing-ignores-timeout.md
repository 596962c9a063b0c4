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

One was built and reverted. A job that owned its data parsed each text above 64 KiB, and an interrupted session abandoned it. To bound their threads, no job started while two abandoned ones were running.
An independent model tester (SQL) broke it: one client that retried a statement of 1.3 MB with a timeout of 100 ms made 16 of 40 INSERTs of 90 KB on another connection reach their timeout of 300 ms (release 0.4.0: 0 of 132).
The retry could also fail with 53200, because the abandoned job kept its memory charge. A limit for each session would remove only the first problem, and a late timeout affects only its own client.

## Cost

None.

## Tests

`resources/parsing_of_large_statement_ignores_timeout` (open). `resources/interrupted_parses_block_other_clients` fails with the reverted attempt.
