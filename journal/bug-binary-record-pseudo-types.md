# A binary record names pseudo-types for its fields

## Found by

An independent model tester (clients).

## Symptom

In the binary result of a function that returns `record`, an enum has the OID of `anyenum` and a composite value that of `record`. psycopg returns bytes and a plain tuple.

## Cause

`AppendRecord` takes the type from the value if the plan does not know the fields, and a value has no descriptor.

## Fix

None; the bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`drivers/binary_record_names_pseudo_types`.
