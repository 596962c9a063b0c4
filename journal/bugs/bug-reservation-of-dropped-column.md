# A prepare with an increment of a dropped column could not commit

## Found by

An independent model tester (transactions).

## Symptom

Each `COMMIT PREPARED` failed with 08006: `transactions/prepared_reservation_cannot_commit_after_drop_column`.

## Cause

A reservation keeps the default row of its last statement. `DROP COLUMN` had replaced the column's missing value by NULL, to which the
commit added the earlier delta.

## Fix

`ApplyReservation` ignores the delta of a column that the row does not store and whose default is no number. No reservation is granted on
such a value, so the column has been dropped since.

## Failed attempts

None. Keeping the earlier default row would not help a prepare that release 0.2.0 has stored.

## Cost

None.

## Tests

The reproduction.
