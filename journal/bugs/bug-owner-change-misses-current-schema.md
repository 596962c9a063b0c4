# OWNER TO missed the role in a search path

- **Found by:** an independent model tester (SQL).
- **Symptom:** An index's function called `current_schema()` under `SET search_path = "$user"`. After `OWNER TO` of the empty table, lookups missed later rows.
- **Cause:** `"$user"` and the `USAGE` filter of a path depend on the role, and no [read of the role](../decisions/index-roles.md#reads-of-the-current-role) was recorded.
- **Fix:** `current_schema`, `current_schemas`, the `to_reg*` functions and the `pg_*_is_visible` functions record one.
- **Cost:** An index that calls one of them needs its first owner or a new `CREATE INDEX`, also if both owners have the same path.
- **Not covered:** A cast between a computed text and `regclass` or a similar type records nothing. Recording there could also refuse `nextval` and other ordinary uses, and there was no time to separate them.
- **Test:** `access/owner_change_misses_current_schema`.
