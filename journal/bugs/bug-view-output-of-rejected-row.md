# A view's output fails for a row that the query rejects

## Found by

An independent model tester (queries).

## Symptom

A division in a view gives 22012 for a row that the outer condition excludes. PostgreSQL merges the view and succeeds.

## Cause

`PlanSubqueries` computes every output that is read before the conditions that it cannot push down.

## Fix

None; the bug is open.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`queries/view_output_fails_for_rejected_row`, marked `open`.
