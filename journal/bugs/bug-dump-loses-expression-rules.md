# A restored dump changed the patterns and hashes of definitions from 0.1.0

## Found by

An independent model tester (upgrade).

## Symptom

After a restore, a default, `CHECK` or index predicate of 0.1.0 had the current `hashtext` and patterns (`upgrade/dump_loses_rules_of_old_expression`).
`ATTACH PARTITION` refused a `CHECK` of 0.1.0 with the text and the meaning of its parent's (`upgrade/old_check_prevents_attach_partition`).

## Cause

[A comment in the stored text](bug-upgrade-changes-expression-rules.md) selects the old rules. No catalog function printed it, and `ATTACH PARTITION` compared it.

## Fix

The old functions have SQL names, such as `tallydb_version1_hashtext` and `~#`. `ExpandVersion1Prefix` replaces the comment by those names, for printing and for that
comparison. `~` and `!~` keep their names if the pattern is a constant in a subset that both dialects read alike, so the usual checks still restore in PostgreSQL.
`~*` never does: RE2 also folds U+017F and U+212A. The upgrade itself keeps those results.

The names are not in `pg_proc` or `pg_operator`, whose OIDs are assigned in the order of the names and would all have changed.

Not changed: the letter case of `lower` and `ILIKE` belongs to the database, so it follows the target of a restore, as in PostgreSQL. A `CHECK` of 0.1.0 still
refuses the current `hashtext` (`upgrade/old_check_rejects_current_hashtext`, open): it cannot both keep its stored rows valid and accept another hash.

## Failed attempts

None was built. A dump that fails would also have broken `\d`, which calls the same functions.

## Cost

A dump with these names restores only in a group of format version 3. The first version had [three regressions](bug-printed-version1-names.md). Speed: not measured.

## Tests

The two reproductions, `test_restored_dump_keeps_patterns_and_hashes` and `test_only_changed_operations_are_printed_with_other_names`. In one run, 8,141 random
patterns of the subset gave equal results in both dialects on 150 texts each.
