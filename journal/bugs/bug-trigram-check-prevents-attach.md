# A CHECK of release 0.2.0 with a trigram operator prevents ATTACH PARTITION

## Found by

An independent model tester (review of the fixes to stored definitions).

## Symptom

42804 for an identical constraint (`upgrade/trigram_check_of_previous_release_prevents_attach`). No release had this bug.

## Cause

Constraints are compared as text, and only new ones have a schema for the operator.

## Fix

The comparison ignores that schema.

## Failed attempts

None.

## Cost

Not measured.

## Tests

The reproduction and `trigram_operators_test.cc`.
