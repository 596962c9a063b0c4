# A serializable `LIMIT` repeats its table scan

## Found by

An independent model tester (plans).

## Symptom

A correlated `ORDER BY id LIMIT 1` for 2,000 absent keys took 0.43 s on 100,000 rows.

## Cause

The hash table is built once the lookups have rejected as many rows as the table has. That count assumed an index lookup for each row, which a sequential scan does not need.

## Fix

A row of a sequential scan counts as one. The statement takes 0.04 s.

## Cost

Such a transaction conflicts with every write to the table earlier.

## Tests

`queries/serializable_limit_repeats_table_scan`.
