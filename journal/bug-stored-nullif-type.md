# An upgrade changed the type of a stored NULLIF

## Found by

An independent model tester (upgrades from both releases).

## Symptom

After an upgrade from 0.2.0, a unique index on `NULLIF(date, timestamp)` missed rows and admitted a duplicate, and a refreshed materialized
view held dates in a timestamp column: `upgrade/upgrade_changes_type_of_stored_nullif`.

## Cause

The fix of date comparisons gave `NULLIF` PostgreSQL's type, that of its first operand. Stored index entries and view columns had the
converted type.

## Fix

Stored text keeps the converted type. A query has PostgreSQL's, and so has a new view: it is stored with a cast to the type of the operand, which earlier
releases read as the same type. The text of an old view is printed with its conversion, so a restored dump keeps its column types.

## Failed attempts

None was built. Refusing new definitions would refuse the dump of an old one. The cast is not stored in a table's expressions: it would truncate the values
after `ALTER COLUMN TYPE`, which only a view prevents.

## Cost

In an index, default, constraint, policy or trigger condition, that date is still a timestamp: `upgrade/default_nullif_converts_date`, marked `open`.
`CREATE OR REPLACE VIEW` of an old view with such a column needs the cast in its text, because it cannot change a column's type.

## Tests

The reproduction, `upgrade/stored_nullif_converts_date`, `upgrade/dump_changes_type_of_stored_nullif` and `view_nullif_types.sql`.
`upgrade/stored_nullif_keeps_one_type` guards the agreement of new definitions with their data.
