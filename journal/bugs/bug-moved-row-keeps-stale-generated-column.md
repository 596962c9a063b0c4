# A moved row keeps a stale generated column

## Found by

An independent model tester (write path).

## Symptom

An `UPDATE` moves a row to another partition, where a `BEFORE INSERT` trigger sets `fee` to 3. The generated column `amount - fee` stays 100 instead of 97, and its `CHECK` tests the stale value.

## Cause

`MoveRow` checks the row as an updated one, so `CompleteAndCheckRow` computes only the generated columns whose inputs the statement assigns.

## Fix

An update that assigns the partition key computes every generated column if the table or a partition has a `BEFORE INSERT` row trigger.

## Failed attempts

None.

## Cost

None.

## Tests

`writes/moved_row_keeps_stale_generated_column`.
