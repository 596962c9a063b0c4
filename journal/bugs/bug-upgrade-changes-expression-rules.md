# An upgrade changed the patterns, letter case and hashes of stored definitions

## Found by

An independent model tester (upgrade).

## Symptom

A `CHECK` of 0.1.0 with an RE2 pattern such as `^[a-z0-9-_]+$` stopped every write of its table (`upgrade/stored_pattern_stops_writes_after_upgrade`).
A column declared `COLLATE "C"` got the letter case of `C.UTF-8` (`upgrade/column_collation_is_lost_by_upgrade`). Likewise, patterns that both
dialects accept (`\x41B`, `(?m)a.b`, `\w`) and `hashtext` silently gave other results.

## Cause

0.2.0 replaced these functions, and a stored definition recorded neither its release nor, in 0.1.0, its collation.

## Fix

A catalog row that 0.1.0 wrote lacks the field `schema_id`. `ConvertVersion1Table` gives its text columns the collation "C", which all of them had in
effect, and starts each affected expression with a comment that selects RE2, XXH3 and ASCII. Every release can parse that text, and it follows copies
of the expression.

A group that 0.2.0 has finalized holds the same rows, but has used the new rules since, and its operator has rebuilt indexes and recomputed hashes. It
must not change again. So the conversion applies only at group format 1, or if `upgrade finalize` has stored `has_version1_origin`. `restore` and
`force-new-group` keep format 1, so that they cannot skip that step.

Not recoverable: once 0.2.0 has rewritten a table's row, `name text COLLATE "C"` and `name text`, each created by 0.1.0, and `name text`, created by
0.2.0, are the same bytes. Such a table, and a group that 0.2.0 has finalized, keep the rules of 0.2.0; an RE2 pattern there still fails with 2201B
until it is replaced. A dump [names the old functions](bug-dump-loses-expression-rules.md).

## Failed attempts

The collation of each column, as described here, [gave wrong answers](bug-upgrade-mixes-letter-case.md); the database's locale has replaced it.
Rejected: using RE2 only where PostgreSQL's syntax fails misses the silent differences, and converting in every group changes the data
of 0.2.0.

## Cost

One more field in the database's catalog row, which older releases ignore. Text columns of 0.1.0 report the collation "C". No query uses a partial
index with the comment until it is created again. A restore of 0.1.0's data needs `upgrade finalize`. Speed: not measured.

## Tests

`tests/backup/test_version1_definitions.py` opens a data directory and a repository of 0.1.0, and the same after 0.2.0 has finalized them. The two
reproductions no longer accept an upgrade step in place of a fix.

Two tests of `tests/operations/test_upgrade.py` relied on the changed results to reach a mismatched index:
`test_outdated_unique_index_admits_no_duplicate` and `test_partial_indexes_of_the_old_release_give_no_wrong_rows`. They now pass through 0.2.0 and
keep their assertions. The second also runs the direct upgrade.
