# Fields, variables and arguments lost `COLLATE "C"`

**Found by** an independent model tester (logical replication), through a migration's fence that tested `lower(NEW.name)`.

**Symptom.** `lower`, `upper`, `ILIKE` and regular expressions used Unicode letters on a column with `COLLATE "C"` once its value was in `NEW`, `OLD`, a row or `%TYPE` variable, `(t).column` or a function's argument.
A trigger so stored another value than in PostgreSQL, and the fence of a split selected other rows than its stream.

**Cause.** Only slots had a collation.

**Fix.** Fields and variables have one too. A routine is compiled once for each collation of its calls, as in PostgreSQL.

That changes the results of functions, on which stored index entries depend. We considered three ways to keep those valid:

| Option | Verdict |
|---|---|
| Old results only inside old indexes | A query would get other rows from the index than from a scan |
| Rebuild all function indexes in the finalization | Blocks writers of large tables for a rare case, and can fail on duplicates |
| A stored flag for each routine, set by a definition at format 5 | Chosen. Every caller sees one behavior, and a replacement already rebuilds the routine's indexes. Trigger functions cannot be in an index, so they change at once |

**Cost.** A second compiled body for a routine that gets both collations. A function of an earlier release keeps its results until it is defined again.

**What failed.** At first every index expression ignored the collation of a field. A tester found that `ON CONFLICT` then no longer matched such an index.
It also found that generated columns and checks of 0.4.0 changed their results at the upgrade, so that a unique column accepted a duplicate.
A stored expression that reads such a field now has `ConversionRules::kVersion5`, and a conflict target is also tried without the collations of fields.

**Open.** A second tester found that the rules 5 are stored for every read of such a field, so `ATTACH PARTITION` refuses a new table under an older parent with the same `CHECK` (`upgrade/upgrade_refuses_attach_with_check_on_collated_field`).
A fix needs the list of the operations that use a collation, which the analyzer lacks. The change stays, because the former bug gave wrong answers.

**Tests.** `routines/variables_and_fields_lose_collation`, `upgrade/function_index_keeps_collation_of_previous_release`, `upgrade/upgrade_changes_generated_column_of_collated_field`, `ddl/index_expression_ignores_collation_of_field` and `ddl/index_on_collated_field_refuses_upsert`.
The PostgreSQL of the SQL reproductions had `LC_CTYPE = C`, which hid the difference; it now has the documented `C.UTF-8`.
