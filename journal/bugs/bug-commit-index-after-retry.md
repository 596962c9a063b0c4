# A retried transfer was missing on a replica

## Found by

An independent model tester (payments).

## Symptom

`payments/retried_transfer_is_missing_on_replica`: after a retry had found its idempotency key, `tallydb_last_commit_index()` was 0.

## Cause

Only a connection's own entries and repeated decisions set that index.

## Fix

An insertion that finds a duplicate key (23505 or `ON CONFLICT`) raises the index to one that covers the key's commit.

## Failed attempts

None.

## Cost

One read of the published index for each conflict; not measured.

## Tests

The reproduction, and `test_commit_index_of_a_retry_covers_the_first_attempt`.
