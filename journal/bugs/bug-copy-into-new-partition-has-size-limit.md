# COPY into a new partitioned table had the transaction size limit

## Found by

An independent model tester (writers).

## Symptom

A false 54000: `writers/copy_into_new_partitioned_table_has_size_limit`.

## Cause

Only a table without partitions got private keyspaces.

## Fix

Each partition that the transaction has created or truncated gets them.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction.
