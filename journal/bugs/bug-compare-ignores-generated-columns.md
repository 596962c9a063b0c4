# `compare` ignores generated columns

## Found by

An independent model tester (migration).

## Symptom

It printed "equal" although a stored generated column differed.

## Cause

It read only the published columns.

## Fix

It reads all columns, and a cutover compares such a table unless `compare` has.

## Tests

`migration/compare_ignores_generated_columns`.
