# A client's condition ran before a policy

## Found by

An independent model tester (access).

## Symptom

A tenant printed or bisected hidden values: `access/condition_runs_before_row_security_policy`, and the `UPDATE` of
`access/view_write_reveals_protected_values`.

## Cause

Only a call that itself read a column was guarded, and filters put policies with subqueries last. But a call that reads no column still
reveals that the row has passed the conditions before it, as in `number > '4' AND id = current_user::int`. A volatile policy ran after the
joins, and a write did not apply a barrier to the views below it.

## Fix

An expression has a security level, which grows with each enclosing policy or barrier. A filter runs the conditions that can reveal their
evaluation by descending level. A policy stays at its table's scan, and no such condition is pushed into a barrier view that hides rows
after its scan. `CanFailForSomeRow` now covers `CASE`, `coalesce`, connectives and bound operands.

## Failed attempts

Considered and not built: guarding every condition that has a call would keep `id = f()` from using an index under any policy.

## Cost

A condition with a function call or a non-constant array uses no index inside a `security_barrier` view that has a join, subquery or
grouping. Speed: not measured.

## Tests

`tallydb_hidden_rows.sql`, and the two reproductions.
