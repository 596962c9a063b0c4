# A computed callee name leaves an index stale

## Found by

It was a known issue without a test. An independent model tester (known issues) reproduced it.

## Symptom

The dynamic SQL of an index function computes the name of its callee. After `CREATE OR REPLACE` of that callee, a lookup returns a wrong row, and the unique index accepts a duplicate.

## Cause

`ddl/stale_indexes.cc` finds callees by the names in a body. PostgreSQL never rebuilds an index.

## Fix

The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`schema/computed_callee_name_leaves_index_stale` is open.
