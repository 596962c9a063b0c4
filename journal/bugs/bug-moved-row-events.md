# A row that changed partition had other events than in PostgreSQL

## Found by

A model's audit of the differences from PostgreSQL that the manual listed.

## Symptom

`recorded/self_reference_moves_to_other_partition`.

## Cause

The cascade for the old key ran before the check of the inserted row.

## Fix

As in PostgreSQL 15, the row's checks precede the referential actions.

## Failed attempts

Copying PostgreSQL's transition tables for a row that `MERGE` moves [made totals wrong](bug-merge-moved-row-total.md).

## Cost

As in PostgreSQL, moving a self-referencing row fails with 23503 unless its key is deferred.

## Tests

The reproduction, and `moved_row_events.sql`.
