# A former primary kept a connection after BEGIN READ WRITE

## Found by

An independent model tester (clients).

## Symptom

A pooled connection failed each payment with 0A000, and was never closed.

## Cause

Only 25006 counted as a refused write.

## Fix

`TransactionBlock::SetReadOnly` reports its refusal to the connection, which also covers `SET TRANSACTION READ WRITE`.

## Cost

None.

## Tests

`protocol/former_primary_keeps_read_write_connection`.
