# Concurrent copies exceeded the memory bound

## Found by

An independent model tester (subscriptions).

## Symptom

40 subscriptions that copied at once took 475 to 631 MB, with a bound of 384 MB.

## Cause

Each started `copy_workers` threads with their own sessions and batches.

## Fix

Each round has one worker, and takes further ones from a count of the process: one for each 4 MiB of the limit of large values, and at least 7. No round waits for another, so a blocked copy delays none.
The memory of a subscription with one worker is still not admitted.

## Cost

A round that starts beside others can have fewer workers. The time of a copy was not measured.

## Tests

`concurrent_copies_exceed_memory_bound.py`.
