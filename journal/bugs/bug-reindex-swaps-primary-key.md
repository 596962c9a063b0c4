# A primary key that was added during REINDEX CONCURRENTLY emptied its table

## Found by

An independent model tester (schema changes).

## Symptom

After `ADD PRIMARY KEY USING INDEX` beside `REINDEX CONCURRENTLY`, the table read as empty, and later insertions were lost
(`schema/reindex_swaps_primary_key_keyspace`).

## Cause

A concurrent command releases its table lock between its transactions. The last one exchanged the keyspaces of the index and its copy, although the
index had become the primary key. The commit dropped the keyspace that reads and writes then used.

## Fix

- `RebuildIndex` tests the index after each lock. It skips one that has become the primary key, and drops the copy. It fails if another `REINDEX` has
  made the copy valid, because that can then be adopted too.
- `DROP INDEX CONCURRENTLY` tests in each transaction that no constraint has adopted the index. It now also finds views and expressions that name the
  index (`schema/drop_index_concurrently_ignores_dependent_view`).
- `TransactionCatalog::Put` asserts that a primary key has the keyspace of its table.
- A statement on a table that 0.2.0 has damaged fails with XX002 until its primary key is dropped and added again.

## Failed attempts

None. Correcting the keyspace when the catalog is loaded was rejected: the secondary indexes have entries of the lost rows, and nobody would learn of
the loss.

## Cost

A damaged table is unavailable until its repair. The rows that were written to it after the damage are only in the log. Speed was not measured.

## Tests

`tests/isolation/test_reindex_beside_primary_key.py`. `test_misplaced_primary_key` in `tests/operations/test_schema_repairs.py` repairs a table that
0.2.0 has damaged. The two cases that need a third command have no test.
