# OWNER TO missed the role in a search path

- **Found by:** an independent model tester (SQL).
- **Symptom:** An index's function called `current_schema()` under `SET search_path = "$user"`. After `OWNER TO` of the empty table, lookups missed later rows.
- **Cause:** `"$user"` and the `USAGE` filter of a path depend on the role, and no [read of the role](../decisions/index-roles.md#reads-of-the-current-role) was recorded.
- **Fix:** `current_schema`, `current_schemas`, the `to_reg*` functions and the `pg_*_is_visible` functions record one. So do the text input of `regclass`, `regtype`, `regproc` and `regprocedure`, and their output for a user's object. Built-in objects are exempt there, because `pg_typeof(1)::text` is an ordinary use.
- **Cost:** An index that calls one of them needs its first owner or a new `CREATE INDEX`, also if both owners have the same path.
- **Test:** `access/owner_change_misses_current_schema` and `owner_change_misses_regclass_cast`.
