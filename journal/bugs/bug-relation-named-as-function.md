# A cascade refused a table that has the name of a function

## Found by

An independent model tester (sqlcheck2).

## Symptom

A trigger that writes an auditor's table `log` failed with 42501: `sqlcheck2/cascade_rejects_table_named_as_builtin_function`.
Release 0.2.0 passes.

## Cause

`IsNameAmbiguous` counted functions and types in the lookup of a relation, which cannot resolve to them.

## Fix

It receives the kind of the lookup.

## Failed attempts

None.

## Cost

None known. Speed: not measured.

## Tests

The reproduction.
