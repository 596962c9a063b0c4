# The runbook "Mistaken statement" misses a deletion

## Found by

An independent model tester (runbooks).

## Symptom

The search prints nothing and exits with 0 if `TABLE` is a partitioned table, or has a quoted part, as `ledger."order"` does.

## Cause

The pattern contains `TABLE` unchanged. `log dump` prints the name of the partition, and escapes double quotes.

## Fix

The runbook also searches for the partitions that `pg_inherits` lists, and escapes the names.

## Failed attempts

None.

## Cost

None.

## Tests

`backup/mistaken_statement_runbook_misses_deletion`.
