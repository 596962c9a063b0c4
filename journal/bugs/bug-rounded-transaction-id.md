# A rounded transaction id named another transaction

## Found by

An independent model tester (payments).

## Symptom

`payments/transaction_id_in_json_names_other_transaction`: after a client had read an id as a double, a rolled back payment was `committed`.

## Cause

Ids exceed 2^53 and were consecutive.

## Fix

Ids are odd, and a rounded one is even, so its status is NULL. A second row marks such ranges, so that the even ids of 0.2.0 keep their status.
Smaller ids are not possible, because they must ascend from those of 0.2.0. JSON still has the id as a number.

## Failed attempts

None.

## Cost

One more row for each range.

## Tests

`test_id_rounded_to_a_double_has_no_status`. The reproduction expected `aborted` for the rounded number, which would be wrong for a committed
payment. It now requires NULL for a changed number, and `aborted` for an unchanged one.
An independent model tester found that replacement as strict as the original.
