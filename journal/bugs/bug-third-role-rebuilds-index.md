# A third role rebuilds the function index of another role

## Found by

An independent model tester.

## Symptom

A role replaces its own function, and the writers of a table on which it has no privileges wait.

## Cause

[An unqualified callee is matched by name](bug-replaced-function-corrupts-other-index.md).

## Fix

None: the bug is open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`access/third_role_rebuilds_index_of_other_role`, marked `open`.
