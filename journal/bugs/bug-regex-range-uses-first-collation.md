# A case-insensitive range used the collation of an earlier statement

## Found by

A developer, while fixing [the letter case of patterns after an upgrade](bug-upgrade-changes-pattern-case.md).

## Symptom

`'É' ~* '[à-ü]'` was false until the node's restart if its first case-insensitive range had the collation "C", as one on a `name` column has.

## Cause

`CharacterSet` cached the inverse case mappings in one static variable, for the first locale that needed them.

## Fix

Each of the two locales has its own mappings.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`RegexTest.RangeUsesTheCaseMappingsOfItsOwnCollation`.
