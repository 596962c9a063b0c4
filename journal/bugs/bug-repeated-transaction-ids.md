# A restored group repeated transaction ids

## Found by

An independent model tester (payments).

## Symptom

`payments/restored_group_repeats_ids_after_snapshot_return` and `payments/known_b12_restored_group_repeats_transaction_id`: `pg_xact_status` called a lost payment `committed`.

## Cause

A restore moved the range number ahead of the clock, so later ranges were consecutive and independent of the clock. Every range started at counter 0.

## Fix

The offset from the clock is stored. An epoch whose clock is behind takes a pseudo-random step. The counter starts at a hash of the range and history.
A repetition now needs two coincidences, in the centisecond and in the counter, or a volume snapshot whose clock returns to the same centisecond.
It cannot be excluded, because a group has no record of the ids that it has lost.

## Failed attempts

None.

## Cost

An optional field in `transaction_id_range`, which 0.2.0 ignores. A range holds 1 to 2 million ids instead of 4 million.

## Tests

The two reproductions, and `test_ranges_of_ids_start_at_different_counters`.
