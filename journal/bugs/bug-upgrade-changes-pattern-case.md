# After an upgrade, `~*` ignored the case of ASCII letters only

## Found by

An independent model tester, who checked the second set of fixes of upgrades and storage.

## Symptom

`upgrade/case_insensitive_pattern_misses_row_after_upgrade`: `name ~* 'éva'` missed 'Éva', which 0.1.0 and 0.2.0 find, and a `DELETE` with `!~*` removed it.

## Cause

An [earlier fix](bug-upgrade-mixes-letter-case.md) gave a database of 0.1.0 the collation "C". That release had ASCII rules in `lower`, `ILIKE` and character
classes, but RE2 folded the case of all letters.

## Fix

Every operation in such a database has `Collation::kVersion1`, with any `COLLATE` clause, which 0.1.0 ignored too. Its regular expressions take their
classes from "C" and their case mappings from `C.UTF-8`, and fold the text as well as the pattern.

## Failed attempts

Folding only the pattern still differed from both releases for the Kelvin sign, the long s and the capital sharp s.

## Cost

Its regular expressions need the locale `C.UTF-8` installed, as in any other database. Speed: not measured.

## Tests

That reproduction, and `test_regular_expressions_ignore_the_case_of_all_letters`.
