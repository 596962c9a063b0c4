# OWNER TO misses two more uses of the current role (open)

- **Found by:** an independent model tester (latest commits).
- **Symptom:** An index's function read a view with `current_user` in dynamic SQL, or a policy's function read `information_schema` through its `search_path`. `OWNER TO` of the empty table succeeded. Lookups missed later rows, and the unique index accepted a duplicate.
- **Cause:** `CheckRoutines` omits `UsesCurrentRole` for the views of `ListDynamicTargets`. `AddMessageReferences` recognizes `information_schema` only in a qualified name.
- **Fix:** None yet. Proposed: Check those views, and test the schema of the resolved relation. Otherwise extend the known issue.
- **Test:** `access/owner_change_misses_role_in_dynamic_view`.
