# OWNER TO missed the role in a search path

- **Found by:** an independent model tester (SQL).
- **Symptom:** An index's function called `current_schema()` under `SET search_path = "$user"`. After `OWNER TO` of the empty table, lookups missed later rows.
- **Cause:** `"$user"` and the `USAGE` filter of a path depend on the role, and no [read of the role](../decisions/index-roles.md#reads-of-the-current-role) was recorded.
- **Fix:** `current_schema`, `current_schemas`, the `to_reg*` and `pg_*_is_visible` functions, and the text input and output of `regclass`, `regtype`, `regproc` and `regprocedure` record one, [if the former owner's path gives another result](bug-owner-change-refuses-role-independent-name.md).
- **Cost:** Such an index needs its first owner or a new `CREATE INDEX`.
- **Test:** `access/owner_change_misses_current_schema` and `owner_change_misses_regclass_cast`.
