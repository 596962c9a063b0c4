# The fenced side issues sequence values

## Found by

An independent model tester (migration).

## Symptom

`nextval` returned the same values on both sides.

## Cause

The fence covered only tables.

## Fix

A moved sequence is set to its limit on the fenced side, and the record keeps its state.

## Cost

The error is 2200H, not 25006: a sequence has no triggers.

## Tests

`migration/fenced_side_issues_sequence_values`.
