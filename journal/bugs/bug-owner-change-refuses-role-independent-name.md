# OWNER TO refused a name that is the same for both owners

- **Found by:** an independent model tester (second fixes). No release had the bug.
- **Symptom:** An index's function called `pg_typeof` of an enum, or `to_regclass` of a qualified name. After `OWNER TO`, every write failed with 55000.
- **Cause:** [Each use of the search path](bug-owner-change-misses-current-schema.md) counted as a read of the role.
- **Fix:** If the former owner's path has other schemas, the lookup runs with both paths. Only different results count. No code of a user runs as the former owner.
- **What remains:** That path is computed from the present catalog. If the former owner loses `USAGE` on a listed schema, as by `REASSIGN OWNED`, an unqualified name in that schema is refused. If the role is dropped, its `"$user"` selects no schema.
- **Cost:** One resolution of the path for each such call, only in an index whose table has had another owner. Not measured.
- **Test:** `access/owner_change_refuses_role_independent_name`.

Open, and expected to fail: `access/owner_change_refuses_name_in_unusable_schema` shows what remains.
