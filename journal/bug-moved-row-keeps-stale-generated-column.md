# A moved row keeps a stale generated column

## Found by

An independent model tester (write path).

## Symptom

An `UPDATE` moves a row to another partition, where a `BEFORE INSERT` trigger sets `fee` to 3. The generated column `amount - fee` stays 100 instead of 97, and its `CHECK` tests the stale value.

## Cause

`MoveRow` checks the row as an updated one, so `CompleteAndCheckRow` computes only the generated columns whose inputs the statement assigns.

## Fix

None; the bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`writes/moved_row_keeps_stale_generated_column`.
