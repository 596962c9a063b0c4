# A divided cyclic sequence shares its values

## Found by

An independent model tester (migration).

## Symptom

After a wraparound, both sides issued the odd values.

## Cause

Both restarted at the same `MINVALUE`.

## Fix

Each side's bound becomes the first value of its own series.

## Cost

None.

## Tests

`migration/split_cyclic_sequence_shares_values`, `migration/remedies_permit_migration`.
