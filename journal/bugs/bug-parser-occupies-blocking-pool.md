# Statements with nested comments occupied the threads of disk reads

## Found by

An independent model tester (access).

## Symptom

`access/parser_jobs_occupy_blocking_pool`: after 70 clients had sent 800 KB of nested comments and left, no cold table could be read.

## Cause

At each `/*`, `+` and `-`, the scanner reads all operator characters that follow, which is quadratic and cannot be interrupted. Parsing shared one
pool with disk reads.

## Fix

`EstimateScanCost` sums that lookahead, and a statement above 64 MiB fails with 54001 before it is scanned. Parsing, analysis and `crypt` have a pool
of their own.

## Failed attempts

None.

## Cost

Up to 64 more threads, which start on demand. One more pass over a statement above 4 KiB; not measured.

## Tests

That reproduction, and `test_quadratic_lookahead_is_refused_outside_strings` in `tests/clients/test_greedy_statements.py`.
