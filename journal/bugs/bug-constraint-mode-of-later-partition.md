# `SET CONSTRAINTS name` applied to a later partition

## Found by

A model's audit of the differences from PostgreSQL that the manual listed.

## Symptom

A key was checked at once where PostgreSQL defers it.

## Cause

The mode belongs to the constraint of the partitioned table. PostgreSQL sets it for each partition that exists.

## Fix

Adding a partition fails with 0A000 while such a mode has an effect, also on the referenced side.

## Failed attempts

None.

## Cost

Such a transaction must add the partition first.

## Tests

`tallydb_named_constraint_modes.sql`.
