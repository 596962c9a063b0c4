# A repeated `finish` lifts the fence of the next migration

## Found by

An independent model tester (leads).

## Symptom

After A to B and B to C under one name, B and C both accepted a debit of the same 100.

## Cause

`finish` dropped objects by name.

## Fix

It changes a side only if that has the record of the same migration.

## Tests

`migration/repeated_finish_lifts_fence_of_next_migration`.
