# A binary record names pseudo-types for its fields

## Found by

An independent model tester (clients).

## Symptom

In the binary result of a function that returns `record`, an enum has the OID of `anyenum` and a composite value that of `record`. psycopg returns bytes and a plain tuple.

## Cause

`AppendRecord` takes the type from the value if the plan does not know the fields, and a value has no descriptor.

## Fix

In release 0.3.0: `CheckBinaryFieldTypes` fails with 0A000 for an enum, or an array of enums, in a field that the plan does not know. The bug is open for a composite value: its fields are right, but its OID is that of `record`. A fix needs the type in the value.

Since 0.4.0: a nested row in such a field gets 0A000 if a statement of an open portal, or of its routines, has an expression of a
composite type. A check at the return of the routine would miss a cast to `record[]`. The cost: an anonymous nested row beside such an expression is refused too.

## Failed attempts

The same refusal for nested records. A composite value and an anonymous row have the same bytes, so it also refused correct results, such as that of `ARRAY[ROW(1, ROW(2))]::record[]`, whose nested rows are anonymous.

## Cost

One more pass over each record in a binary result. PostgreSQL returns the refused values.

## Tests

`drivers/binary_record_names_anyenum`; `drivers/binary_record_names_pseudo_types`.
