# An array cast ignored the size limit of a value

## Found by
An independent tester (access).

## Symptom
A cast of 20,000 short strings to `char(200000)[]` took more than 2,000 MB. This is the first statement of
`access/encoded_rows_exceed_memory_bound`; its other statements have other causes and remain open.

## Cause
`CastValue` did not sum the sizes of the converted elements.

## Fix
The cast fails with 54000 as soon as they exceed both the limit of 256 MiB and the size of the source array.

## Failed attempts
None.

## Cost
Not measured. A cast can still allocate 256 MiB before it fails.

## Tests
`tests/clients/test_array_cast_limit.py`.
