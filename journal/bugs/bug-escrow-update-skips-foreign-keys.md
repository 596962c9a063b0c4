# A second escrow update did not check its foreign keys

## Found by

A model's audit of the differences from PostgreSQL that the manual listed.

## Symptom

Its parent rows stayed unlocked, and an orphan under a `NOT VALID` key was updated where PostgreSQL fails with 23503.

## Cause

`EscrowWriter` queued no foreign key event.

## Fix

It queues the checks for a row that the transaction has already written, as `TableWriter` does.

Two reads of an updated row can still differ, and the last commit still wins among assignments. Both follow from several holders of one row, which
`escrow` requests.

## Failed attempts

None.

## Cost

A second update reads and locks each parent row, and can wait for it. Speed: not measured.

## Tests

`tallydb_escrow_foreign_keys.sql`.
