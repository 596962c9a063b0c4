# An ordered scan of partitions skips a lateral call

## Found by

An independent model tester (executor).

## Symptom

10 of 12 payouts committed, although the statement returned a payout for each payment.

## Cause

The merge of partitions restored the row's key only for a locked table. `Memoize` also identifies rows by that key, and replayed the previous call.

## Fix

Every scan asks `Source::HasKeySlots`, instead of its own copy of the condition.

## Cost

None.

## Tests

`queries/ordered_partition_scan_skips_lateral_call`.
