# A rewrite computes index entries with another type or table

## Found by

An independent model tester (review of the check of stored index entries).

## Symptom

After a rewrite whose `search_path` selects another domain or table in the body of an index function, a unique index admits a duplicate. Release 0.2.0 has this bug too.

## Cause

`HasPathDependentCall` considers only the names of functions, so the stored entries are not checked.

## Fix

The check also runs if a body has the unqualified name of a user-defined type, table or view that is outside the path or has a namesake in another schema.

## Failed attempts

None.

## Cost

More indexes need the scans of [the check](bug-index-built-with-shorter-path.md#cost): a column or variable with such a name counts too. Speed was not measured.

## Tests

`schema/rewrite_with_other_type_or_table_corrupts_index`.
