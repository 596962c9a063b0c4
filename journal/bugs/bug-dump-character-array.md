# A dump loses the rows of a `character` array of 0.1.0

## Found by

An independent model tester (upgrade).

## Symptom

The restore fails with 22001, and the table is empty.

## Cause

For a `bpchar[]` result without a length, such as that of `array_agg`, `CREATE TABLE AS` of release 0.1.0 declared `character(1)[]` and stored longer elements.
Later releases declare `bpchar[]`, but the upgrade keeps the column.

## Fix

None; the bug is open. Run `ALTER COLUMN ... TYPE bpchar[]` before the dump.

## Failed attempts

A build reported every `character(1)[]` column of a database that 0.1.0 created as `bpchar[]`. The rows restored, but a column that was declared
`char(1)[]` lost its limit and accepted `{EUR}` after the restore. Both columns have the same type and modifier, so only their rows distinguish them.

## Cost

None.

## Tests

`upgrade/dump_loses_rows_with_character_array`, marked `open`.
