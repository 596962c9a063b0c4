# A stored wide row could not be updated or fetched

## Found by

An independent model tester (memory).

## Symptom

With default settings and 2 GiB, 25 more bytes in a row of 20 MB from release 0.4.0 gave 54000, and a `WITH HOLD` cursor over such rows got 53200.

## Cause

A stored row could grow to the next whole MiB, which can be no growth. The commit reset the recorded row size before the cursor returned its stored rows.

## Fix

A row that is stored above the limit can grow by 1 MiB in each write. The rounding is gone, so a row below the limit cannot pass it. A portal records the size of each stored row that it returns.

## Tests

`resources/stored_wide_row_refuses_update_and_fetch`.
