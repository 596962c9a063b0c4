# The runbook's search misses a partition whose name has a period

## Found by

An independent model tester (dumps and migrations).

## Symptom

The search of "Mistaken statement" prints nothing for a partition in `public` whose name has a period or a double quote.

## Cause

Its query in `docs/runbooks.md` returns `relname`, but `log dump` quotes such a name.

## Fix

The query quotes such a name.

## Failed attempts

None was made.

## Cost

None.

## Tests

`backup/archive_search_misses_partition_with_period`.
