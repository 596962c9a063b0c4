# A STABLE function in a referential action read the old parent

## Found by

An independent model tester (routines).

## Symptom

A cascade committed a row that violates its `CHECK`, and `SET DEFAULT` chose a deleted parent (`routines/stable_check_in_cascade_reads_old_parent`,
`routines/stable_default_in_cascade_reads_deleted_parent`).

## Cause

An action runs in the scope of the outer statement, and a `STABLE` function copied the visibility of that scope, which omits the statement's own
writes.

## Fix

During an action, `StatementScope::CopyVisibility` passes on the writes that the action itself sees.

## Failed attempts

None.

## Cost

None expected; not measured.

## Tests

The reproductions.
