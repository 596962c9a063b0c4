# `USING` cannot read a dropped column of a partitioned table

## Found by

An independent model tester (schema).

## Symptom

`DROP a, ALTER b TYPE ... USING a` failed with 42703.

## Cause

The drop is applied to the partitions first, which forgets the original definitions.

## Fix

The type change keeps those definitions, and passes them to the rewrite.

## Cost

One copy of each definition.

## Tests

`ddl/partitioned_type_change_cannot_use_dropped_column`.
