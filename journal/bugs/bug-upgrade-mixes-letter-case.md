# After an upgrade, columns and literals had different letter case

## Found by

An independent model tester, who checked the fixes of upgrades and storage.

## Symptom

`upgrade/lower_comparison_misses_row_after_upgrade`: `lower(name) = lower('Éva')` missed the row of 0.1.0 with that name. A type change and `ATTACH
PARTITION` of such a table were refused.

## Cause

An [earlier fix](bug-upgrade-changes-expression-rules.md) gave each text column of 0.1.0 the collation "C", while other operands had the letters of
`C.UTF-8`.

## Fix

0.1.0 had `lc_ctype = C`, and the whole database keeps it, as under `pg_upgrade`. With `has_version1_origin`, the default collation has ASCII letters,
and `lc_ctype` and `datctype` report `C`. Columns get no collation. Case-insensitive regular expressions are [an exception](bug-upgrade-changes-pattern-case.md).

Not changed: a statement computes the current `hashtext`, so a `CHECK` of 0.1.0 that compares such a value refuses it until it is defined again
(`upgrade/old_check_rejects_current_hashtext`).

## Failed attempts

None was built. Undoing the earlier fix would again change the results for columns that 0.1.0 declared `COLLATE "C"`.

## Cost

Such a group gets the letters of `C.UTF-8` only through a dump into a new group. Speed: not measured.

## Tests

That reproduction; `test_all_operands_have_the_letter_case_of_the_old_columns` and `test_old_table_and_its_copy_can_be_partitions_of_a_new_table`.
