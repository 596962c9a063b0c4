# A row that MERGE moved was counted twice by statement triggers

## Found by

An independent model tester (querycheck).

## Symptom

A total was 200 instead of 100: `querycheck/merge_reports_moved_row_only_as_inserted`. Release 0.2.0 passes.

## Cause

[An earlier fix](bug-moved-row-events.md) copied PostgreSQL 15.18, which reports the row only to the `INSERT` and `DELETE` actions that the `MERGE` has.

## Fix

That part is reverted: the row is in the transition tables of `UPDATE`. PostgreSQL's page on `CREATE TRIGGER` says that transition tables have all rows
that the statement updated. Its `ExecDeleteEpilogue` captures a moved row only if the command is `UPDATE`, which contradicts that page.

## Failed attempts

None.

## Cost

A documented difference from PostgreSQL.

## Tests

The reproduction and `tallydb_moved_row_transitions.sql`. They replace `recorded/merge_lists_moved_row_in_transition_table` and the second half of
`moved_row_events.sql`, which required PostgreSQL's defect.
