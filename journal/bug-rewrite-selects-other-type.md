# A rewrite computes index entries with another type or table

## Found by

An independent model tester (review of the check of stored index entries).

## Symptom

After a rewrite whose `search_path` selects another domain or table in the body of an index function, a unique index admits a duplicate. Release 0.2.0 has this bug too.

## Cause

`HasPathDependentCall` considers only the names of functions, so the stored entries are not checked.

## Fix

None. The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`schema/rewrite_with_other_type_or_table_corrupts_index` (open).
