# A view's output fails for a row that the query rejects

## Found by

An independent model tester (queries).

## Symptom

A division in a view gives 22012 for a row that the outer condition excludes. PostgreSQL merges the view and succeeds.

## Cause

`PlanSubqueries` computes every output that is read before the conditions that it cannot push down.

## Fix

None; the bug is open. The condition on `min(id)` is pushed down now, so only the output under `CASE` fails. That needs a merge of the view into the outer query, or outputs that are computed
on demand. Both change every plan with a view.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`queries/view_output_fails_for_rejected_row`, marked `open`.
