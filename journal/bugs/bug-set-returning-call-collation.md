# A set-returning function used the collation of the previous call

## Found by

An independent model tester (upgrades from both releases).

## Symptom

An unrelated `WHERE` condition changed the rows of `regexp_split_to_table`: `upgrade/set_returning_pattern_uses_other_collation`.

## Cause

Only scalar calls set the collation of the evaluation context.

## Fix

A set-returning call derives its collation by the same rule, and sets it.

## Failed attempts

None.

## Cost

None known; not measured.

## Tests

The reproduction, and `tallydb_set_call_collations.sql`.
