# A chain copies the definition of a fenced sequence

## Found by

An independent model tester (migration).

## Symptom

The third side of a chain lost `CYCLE`.

## Cause

Its schema was dumped from a fenced side.

## Fix

The schema copy restores the definitions from the source's records.

## Cost

None.

## Tests

`migration/chain_copies_fenced_sequence`.
