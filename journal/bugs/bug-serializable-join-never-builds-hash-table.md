# A serializable join never builds its hash table

## Found by

An independent model tester (executor).

## Symptom

A join on an equality with only a range index exceeded 10 s for 50,000 rows.

## Cause

A scan conflicts with every write to the table, so the adaptive lookup always kept its index. At every isolation level, it also kept that index if the hash table did not fit in memory.

## Fix

It builds the table once its lookups have read and rejected as many rows as the table has. Lookups that reject nothing never do. The table spills if a lookup costs more than 2,400 sequential rows on average.

## Cost

Such a transaction then conflicts with every write to that table.

## Tests

`queries/serializable_join_never_builds_hash_table`, and `test_random_reconciliations` in `tests/differential/test_differential_thresholds.py`.
