# The printed names of the functions of 0.1.0 broke upserts, restores and old nodes

## Found by

An independent model tester (review of the fixes to stored definitions).

## Symptom

No release had these regressions of [the printed rules](bug-dump-loses-expression-rules.md):

1. After a restore, `ON CONFLICT ... WHERE name ~ '...'` failed with 42P10 for a partial index whose predicate was printed with `~#`.
2. A definition with `substring(bytea_column FROM '2')` did not restore.
3. A view with these names was accepted before `upgrade finalize`, although earlier releases cannot read it.

## Cause

1. Inference compared the functions of the two operators.
2. `HasPatternArgument` took any string literal for a pattern.
3. Only `FormatExpression` had the check. Views, materialized views, trigger conditions and policies with a subquery did not call it.

## Fix

1. Inference also compares both conditions with the functions of 0.1.0. The index's own predicate still decides which rows conflict.
2. The overload of the whole call decides.
3. `FormatDefinition` has the same check, which also finds the operator of `ANY (SELECT ...)`.

## Failed attempts

None.

## Cost

A second comparison for each partial index that the condition does not imply. Speed: not measured.

## Tests

In `tests/backup/test_version1_definitions.py`: `test_restored_dump_keeps_patterns_and_hashes`, `test_only_changed_operations_are_printed_with_other_names` and
`test_names_of_old_functions_need_format_3_in_every_definition`.
