# An index kept its entries when a callee was dropped and created again

## Found by

An independent model tester (review of the schema fixes).

## Symptom

Reads returned wrong rows, and a unique index accepted a duplicate (`schema/recreated_callee_leaves_index_stale`).

## Cause

A body calls functions by name, but only the replacement of an existing function rebuilt indexes.

## Fix

Creating, renaming or moving a function rebuilds the indexes whose functions contain its name. An index whose function still lacks another callee is
rebuilt when that is created.

## Failed attempts

None.

## Cost

Such a statement locks the table and reads it twice. Dropping an overload or renaming a schema can also redirect a call, and still needs `REINDEX`, as
in PostgreSQL.

## Tests

The reproduction, and `tallydb_index_callees.sql`.
