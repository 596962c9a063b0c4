# `tallydb_row_id` reveals a former primary key

- **Found by:** an independent model tester (SQL). Release 0.4.0 has the bug too.
- **Symptom:** After the primary key of a table of over 1,000 rows was dropped or replaced, a role with `SELECT` on another column read each former key from `tallydb_row_id`, also after `DROP COLUMN`.
- **Cause:** Such rows keep their stored keys, and the privilege checks saw only the slots of columns.
- **Fix:** `RecordSystemColumnRead` requires `SELECT` on the table, of the current role or of the view's owner. Requiring it on all columns would miss a dropped one. A generated row id contains no value of a column, so a table without `has_former_key` needs no more than before.
- **Same mistake:** `tableoid` now needs that privilege too, as in PostgreSQL. `xmax` exists only in the `RETURNING` list of an `INSERT`. The lock views already show a key only with `SELECT` on the table.
- **Cost:** A role with only column privileges gets 42501 for these two columns.
- **Test:** `access/row_id_reveals_former_primary_key`, `access/column_privilege_allows_tableoid`.
- **Still open:** `RETURNING xmax = 0` needs no privilege on the table, unlike in PostgreSQL (`access/column_privilege_allows_xmax`). It shows only what the role's own statement did.
