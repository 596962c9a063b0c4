# A move after a split loses the increment

## Found by

An independent model tester (migration).

## Symptom

With `--existing-schema`, the new group issued the ids of the other half.

## Cause

Only the value of a moved sequence was copied, and only the signs of the increments were compared.

## Fix

`start` and `cutover` refuse another increment, or another first value of a cyclic sequence, and print the statement that corrects it.

## Cost

None.

## Tests

`migration/move_after_split_loses_increment`.
