# A large upsert keeps the locks of skipped rows

## Found by

An independent model tester (storage).

## Symptom

After `ON CONFLICT DO NOTHING` of 60,000 rows, inserts of 72 skipped keys waited for the transaction.

## Cause

The request for a later arbiter could compact the provisional lock of an earlier one, and a compact lock is not released. The upgrade of a row lock had the same gap.

## Fix

Those requests do not compact. The first request of the next row does.

## Cost

None.

## Tests

`writes/large_upsert_keeps_locks_of_skipped_rows`. The upgrade has no test.
