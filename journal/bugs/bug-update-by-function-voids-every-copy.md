# An `UPDATE` that keeps the first match of a function voids every copy

## Found by

An independent model tester (plans).

## Symptom

Over 4,000 of 10,000 keys had no row left. Release 0.4.0 fails too.

## Cause

The estimates of each call saw the rows that the caller had written, became unreliable, and selected the other index.

## Fix

For such a call, own writes do not make the estimates unreliable. See [the row order of reopened subplans](../decisions/stable-row-order.md#functions).

## Cost

An estimate can be too low after many writes of the transaction.

## Tests

`queries/update_by_function_voids_every_copy`.
