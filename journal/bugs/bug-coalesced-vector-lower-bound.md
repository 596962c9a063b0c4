# `COALESCE` of a converted `oidvector` had the wrong lower bound

## Found by

A model's audit of the differences from PostgreSQL that the manual listed.

## Symptom

The subscripts of `COALESCE(proallargtypes, proargtypes::oid[])` started at 1 instead of 0.

## Cause

No array has the lower bound 0, and an exception for pgcli accepted every element type.

## Fix

In release 0.3.0: Only a cast to `regtype[]`, which pgcli sends, is accepted. The others fail with 0A000.

Since 0.4.0: analysis stores the error in `lower_bound_status`, and a routine that reads such a portal gets 0A000. That replaces
`CheckCoalescedLowerBounds`, which searched the expressions. A client gets the lower bound 0: the value starts with `kZeroLowerBoundTag`, which
casts and both output formats understand. The tag is in the bytes, not in `Value`, so that it passes through a sort by other columns. A sort by that column gets 0A000.

## Failed attempts

A build also refused that cast. pgcli's query of functions then failed with 0A000 in `test_framework_sessions.py`.

## Cost

Some catalog queries are refused.

## Tests

`tallydb_vector_conversions.sql`; `queries/client_gets_coalesced_vector_with_lower_bound_one`.
