# CSV COPY dropped a final row with the value `\.`

## Found by

An independent model tester (protocol).

## Symptom

A last line `\.` without a line end was not loaded, and no error was raised. PostgreSQL 15 loads it.

## Cause

`CopyReader::ReadRow` accepted the end-of-data marker without a line end in both formats.

## Fix

In CSV, the marker requires a line end.

## Failed attempts

None.

## Cost

As in PostgreSQL, such a line fails the COPY if it is not a valid row.

## Tests

`tests/bugs/drivers/copy_csv_drops_final_marker_value.py`.
