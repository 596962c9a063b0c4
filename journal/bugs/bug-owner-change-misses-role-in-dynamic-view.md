# OWNER TO missed further uses of the current role

- **Found by:** an independent model tester (latest commits).
- **Symptom:** An index's function read a view with `current_user` in dynamic SQL, or a policy's function read `information_schema` through its `search_path`. `OWNER TO` of the empty table succeeded. Lookups missed later rows, and the unique index accepted a duplicate.
- **Cause:** A static analysis listed the uses of the role, and cannot be complete.
- **Fix:** The session records each read of the role, and an index refuses it under a new owner; see [the decision](../decisions/index-roles.md#reads-of-the-current-role).
- **Cost:** For an empty table, the write fails with 55000 instead of `OWNER TO`. Three reproductions and `tallydb_index_roles.sql` now accept that refusal, restore the owner, and check the same lookups.
- **Test:** `access/owner_change_misses_role_in_dynamic_view` and `tallydb_index_roles.sql`.
