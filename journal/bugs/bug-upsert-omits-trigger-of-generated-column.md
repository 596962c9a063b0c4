# `ON CONFLICT` and `MERGE` omit the `UPDATE OF` trigger of a generated column

## Found by

It was a known issue without a test; a comparison with PostgreSQL 15 reproduced it.

## Symptom

The trigger does not fire if the statement assigns no input of the generated column. This needs no partitions.

## Cause

The rule of `UPDATE` applied. PostgreSQL 15 treats every generated column as updated by these two statements.

## Fix

`IsFiredBy` does the same, except for the statement triggers of `MERGE` on a partitioned table, which PostgreSQL does not fire either.

## Failed attempts

None.

## Cost

Such triggers fire more often.

## Tests

`triggers/upsert_omits_trigger_of_generated_column`.
