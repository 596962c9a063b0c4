# Grouping sets reject a grouped field of a whole row

## Found by

An independent model tester (SQL fixes).

## Symptom

`SELECT (p).id ... GROUP BY id, ROLLUP (amount)` failed with 0A000, also in a view of 0.2.0. A regression of aa11db0f.

## Cause

`CheckNodeIsGrouped` checked every field of the row, whichever was selected.

## Fix

With grouping sets, `(p).id` is the column. The whole row of a primary key that is in every set keeps all its values, as in PostgreSQL.
Without such a key, which PostgreSQL rejects, a stored view has the rows of 0.2.0. If a dump prints the table as a subquery, it adds the row to `GROUP BY`.

## Failed attempts

None.

## Cost

A new query with such a row and no grouped primary key fails with 0A000, and so does the restore of such a view from a dump.

## Tests

`equivalence/grouping_set_rejects_field_of_whole_row`, `schema/dump_keeps_views_with_grouping_sets`, `upgrade/upgrade_breaks_view_with_grouping_sets` and `grouping_keys.sql`.
