# An indexed lookup reads the whole table

## Found by

An independent model tester (queries).

## Symptom

Selective statements with a long `IN` or `BETWEEN` operand, or through a view, use no key range.

## Cause

`IndexMatcher` does not match an operand that `BindOperand` has wrapped. The planner passes neither a condition with a subquery nor the requested order to a view.

## Fix

None; the bug is open.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`queries/indexed_lookup_scans_whole_table`, marked `open`.
