# A type change altered the stream's key texts of a partition

## Found by

An independent model tester (change stream).

## Symptom

The consumer kept a deleted row and had an updated row twice, after the scale or length of a partition's own primary key was removed through its parent.

## Cause

The [earlier fix](bug-stream-key-modifier.md) tested only the primary key of the partitioned table.

## Fix

`InheritColumns` tests each locked partition, and refuses the change with 0A000.

## Failed attempts

None.

## Cost

That change is refused, as it is if the parent has the key.

## Tests

`restores/stream_key_changes_in_partition`.
