# A type change altered the key texts of the change stream

## Found by

An independent model tester (backup fixes).

## Symptom

`restores/stream_key_changes_with_type_modifier`: the consumer kept deleted rows.

## Cause

A `delete` takes the padding or scale of its key from the column's modifier, and ALTER COLUMN TYPE removed that without a rewrite.

## Fix

That change of a primary key column rewrites the table, so the stream has a `drop` and every row.

## Failed attempts

None.

## Cost

The time of the rewrite (not measured). On a partitioned table the change fails with 0A000, as other rewriting type changes do.

## Tests

The reproduction.
