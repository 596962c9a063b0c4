# A dump of an index or an identity column had a syntax error

## Found by

An independent model tester (schema).

## Symptom

`schema/dump_of_function_style_cast_loses_index` and `schema/dump_of_unlogged_table_loses_identity`.

## Cause

The parentheses of an index expression depended on its stored form, not its printed one. The identity sequence of an unlogged table was reported as logged.

## Fix

The printed form decides, and an identity sequence has the persistence of its table.

## Failed attempts

None.

## Cost

None.

## Tests

The reproductions.
