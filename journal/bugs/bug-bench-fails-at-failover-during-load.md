# The benchmark failed at a failover during its load

## Found by

An independent model tester (limits).

## Symptom

`tallydb bench`, and so `make demo`, exited with 1.

## Cause

The steps before the run did not reconnect.

## Fix

Each step is repeated on the next primary, up to 20 times. A duplicate key or table in a repetition shows that the earlier attempt has committed.

## Cost

None.

## Tests

`cli/bench_fails_at_failover_during_load`.
