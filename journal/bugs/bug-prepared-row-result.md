# A prepared statement that returns a row value fails after a column change

## Found by

An independent model tester (clients).

## Symptom

It fails with 0A000 although its RowDescription is unchanged. PostgreSQL runs it.

## Cause

`CheckResultIsUnchanged` also compares the fields of composite types.

## Fix

Only the name, type OID and modifier of each column are compared.

## Failed attempts

None.

## Cost

None.

## Tests

`drivers/prepared_row_result_fails_after_column_change`.
