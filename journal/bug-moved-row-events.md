# A row that changed partition had other events than in PostgreSQL

## Found by

A model's audit of the differences from PostgreSQL that the manual listed.

## Symptom

`recorded/merge_lists_moved_row_in_transition_table` and `recorded/self_reference_moves_to_other_partition`.

## Cause

`MERGE` stored a moved row as `UPDATE` does. The cascade for the old key ran before the check of the inserted row.

## Fix

As in PostgreSQL 15, the row is in the transition tables of the `INSERT` and `DELETE` actions of its `MERGE`, if there are any, and its checks precede
the referential actions.

## Failed attempts

None.

## Cost

As in PostgreSQL, no statement trigger sees a row that a `MERGE` with only `UPDATE` actions moves. Row triggers do.

## Tests

The two reproductions, and `moved_row_events.sql`.
