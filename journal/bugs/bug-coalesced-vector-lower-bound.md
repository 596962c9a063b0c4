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
`CheckCoalescedLowerBounds`, which searched the expressions. A client still gets the lower bound 1.

## Failed attempts

A build also refused that cast. pgcli's query of functions then failed with 0A000 in `test_framework_sessions.py`. A match needs bounds in array values,
which was not tried. `queries/client_gets_coalesced_vector_with_lower_bound_one` is open.

## Cost

Some catalog queries are refused.

## Tests

`tallydb_vector_conversions.sql`.
