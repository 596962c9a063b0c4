# A routine used a row with the fields of another version of its type

## Found by

An independent model tester (routines).

## Symptom

- Beside `DROP COLUMN` or a type change, a `%ROWTYPE` variable got another column's value, the old scale or too few fields
  (`routines/drop_column_shifts_rowtype_fields`, `routines/rowtype_fields_shift_after_drop_column`, `routines/rowtype_field_keeps_old_scale`,
  `routines/rowtype_variable_loses_added_column`).
- A caller misread a function's result, failed, or ended the node (`routines/function_result_has_old_row_type`,
  `routines/function_call_fails_beside_add_column`, `routines/row_result_crashes_node_after_column_change`).

## Cause

A value has its fields by position. A variable and a caller's plan kept the type from their start, while each nested statement is planned with the
newest one. Only OIDs were compared.

## Fix

- `types/type_versions.h` converts a value between two versions of a type, or fails with 0A000. Arguments, output parameters and assignments use it.
- An assignment gives a variable the version of its type that has the fields of the assigned row. If none has, and the DDL did more than append
  fields, it fails.
- A result is built by position only while the caller's version is current.
- A statement first waits for DDL on the types in the signatures of its routines, and is then planned again. This only avoids errors. The checks above
  need no lock, so they also hold on a replica.

A [later fix](bug-row-variable-gains-null-field.md) corrects the handling of added and renamed columns.

## Failed attempts

Two designs were rejected before they were built.
- Keeping the lock on a result's table makes two calls of a function that locks that table exclusively deadlock.
- Always assigning with the newest version shifts the rows of a loop that has committed, because they precede the DDL.

## Cost

A call fails with 0A000 if the DDL commits between its wait and its result. So does the assignment of an explicit select list to a row variable whose
type has lost a field during the call. A statement that calls a routine with such a type takes and releases one weak table lock; not measured.

## Tests

The reproductions, and `tests/isolation/test_type_changes.py`, of which `held_loop` and `enum_result` also pass without the fix.
`tallydb_routines.sql` expected 0A000 for assigning a label that the same call has added and committed. That now works, so the case is in
`new_enum_values.sql`, which also runs on PostgreSQL.
