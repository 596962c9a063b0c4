# The runbook's search stops at a deletion that was rolled back

## Found by

An independent model tester (dumps and migrations).

## Symptom

The search of "Mistaken statement" prints a prepare that was rolled back, and not the committed deletion. A restore to that index precedes
the insertion of the lost row.

## Cause

Its `grep -m 1` in `docs/runbooks.md` accepts a `prepare` or `chunk` line, whatever the outcome of that transaction.

## Fix

The search omits `prepare` lines. Only `chunk` lines have the rows of a large transaction, so the runbook has a step that finds their commit; no test follows that step.

## Failed attempts

None was made.

## Cost

None.

## Tests

`backup/archive_search_finds_rolled_back_deletion`.
