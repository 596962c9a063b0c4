# A replica searches an old index with a new function

## Found by

An independent model tester (migrations).

## Symptom

A query misses a row while `CREATE OR REPLACE FUNCTION` rebuilds an expression index (`access/replica_probes_old_index_with_new_function`).

## Cause

The statements of a volatile function moved the session to a newer catalog, in which the outer query then called the index's function.

## Fix

Before a replica calls a function that is not volatile, it returns to the catalog of the calling statement's snapshot.

## Failed attempts

None.

## Cost

One comparison for each call. Not measured.

## Tests

The reproduction.
