# An expansion matched a key of another grouping set

## Found by

An independent model tester (sqlcheck).

## Symptom

NULL instead of true: `sqlcheck/implicit_expression_matches_key_of_other_grouping_set`.

## Cause

Two expansions lacked `is_synthesized`, and only the root of an expression was tested for it.

## Fix

They have the flag, and with grouping sets a key matches only if the flags of all nodes agree.

## Failed attempts

None.

## Cost

None expected; not measured.

## Tests

The reproduction.
