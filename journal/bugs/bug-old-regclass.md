# A regclass of 0.1.0 named another object

## Found by

An independent model tester (recovery).

## Symptom

`nextval('numbers'::pg_catalog.regclass)` did not follow a rename or prevent a drop, and a stored `information_schema.tables` read `pg_user_mappings`
(`recovery/old_regclass_names_other_object`).

## Cause

`BindSequenceNames` knew two spellings, while 0.1.0 followed any cast. The OID of a system view was its position in a list, into which 0.2.0 inserted.

## Fix

Every `regclass` constant is bound, and `ConvertVersion1Table` removes other casts from the argument of `nextval`. The two releases gave five OIDs
different views, so one numbering cannot serve both: a group with `has_version1_origin` has the OIDs of 0.1.0, and every other one those of 0.2.0.

In a group that ran both releases, the value 12044 can be `information_schema.tables`, stored by 0.1.0, or `pg_user_mappings`, stored by 0.2.0. The
rows are the same bytes, so only the operator can correct them.

## Failed attempts

None.

## Cost

A second list of system tables in memory. Speed: not measured.

## Tests

`tests/backup/test_version1_definitions.py`: `test_regclass_constants_and_values_keep_their_objects`. The fixtures hold the OID of every system table
of both releases.
