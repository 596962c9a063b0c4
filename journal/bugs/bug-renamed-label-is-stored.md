# A parameter or a replaced view stored a renamed enum label

## Found by

Two independent model testers (schema changes; drivers).

## Symptom

A statement that waited for `RENAME VALUE` stored the old label in a row or in a view (`schema/enum_parameter_stores_renamed_label`,
`schema/replaced_view_stores_renamed_label`). Reading the code showed the same for a new default of a replaced function, and that a composite
parameter kept its old fields.
That committed the values of other columns (`drivers/row_parameter_keeps_layout_during_lock_wait`).

## Cause

A value contains its label. Parameters and literals were converted before the lock wait, and not again after it.

## Fix

A portal records the types of its parameters, and converts them to those of the final plan. `CREATE OR REPLACE VIEW` renames its literals once it has
its lock. A changed default of a routine counts as a new use of its types, and so fails with 40001.

## Failed attempts

The first fix gave a parameter NULL for an appended field, which then replaced the default of the new column.

## Cost

A statement fails with 0A000 if the composite type of a parameter gains, loses or changes a field after Bind. Speed was not measured.

## Tests

The reproductions; `enum_array_parameter`, `composite_parameter` and `replaced_default` in `tests/isolation/test_type_changes.py`;
`test_renamed_label` in `tests/operations/test_schema_repairs.py`.
