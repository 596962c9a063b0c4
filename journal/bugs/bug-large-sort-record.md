# A row above 4 GiB aborted a sort

## Found by

An independent model tester (followup).

## Symptom

`followup/sort_record_above_4_gib_aborts_node`.

## Cause

Sorts and hash tables store the sizes of a record in 32 bits, without a check.

## Fix

`CheckRecordPartSize` refuses a key or payload above 1 GiB with 54000, while it is encoded and again when it is stored.

## Failed attempts

None.

## Cost

Such rows between 1 and 4 GiB are refused too. Speed: not measured.

## Tests

`test_intermediate_row_above_one_gibibyte_is_refused`, and the reproduction.
