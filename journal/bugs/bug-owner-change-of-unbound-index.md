# OWNER TO changed the keys of an index of release 0.3.0

- **Found by:** an independent model tester (SQL).
- **Symptom:** Between the upgrade from 0.3.0 and its finalization, `OWNER TO` succeeded for a table whose index's function read `current_user`. The unique index then accepted a duplicate.
- **Cause:** [The refusal before the finalization](../decisions/index-roles.md#reads-of-the-current-role) was part of the rebinding, and an index of format 3 has no binding.
- **Fix:** The refusal also applies to those indexes, with the same exception for a partition that refuses writes. A second tester bypassed it with an index of the same transaction, so `OWNER TO` itself refuses that if the table has rows.
- **Cost:** Such a table gets a new owner only before the upgrade or after the finalization. A dump sets its owners before it creates its indexes, so its restore is not affected.
- **Test:** `access/owner_change_in_format_3_accepts_duplicates` and `owner_change_of_new_unbound_index_accepts_duplicates`.
