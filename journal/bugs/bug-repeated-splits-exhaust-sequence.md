# Repeated splits exhaust a sequence

## Found by

An independent model tester (migration).

## Symptom

After 16 moves between two groups, a `serial` had about 32,000 ids left.

## Cause

Each migration doubled the increment, because the record of the earlier division ends with its migration.

## Fix

Two disjoint series keep their increments if the target has called its sequence. Disjointness alone is not enough: a copied definition can have the series of a third side. For the same reason, the cleanup leaves a moved sequence uncalled at its next value.

## Cost

None.

## Tests

`migration/repeated_splits_exhaust_sequence`.
