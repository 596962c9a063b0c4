# The applier stores wrong index keys also with one owner

- **Found by:** an independent model tester (latest commits).
- **Symptom:** An index's function read a view that filters by `current_user`. Each step of a migration to PostgreSQL 15 succeeded. A lookup then missed rows, and the unique index accepted a duplicate.
- **Cause:** The applier is a member of the owner, but has another name. No step refuses or rebuilds the index. PostgreSQL itself does not support such a function as `IMMUTABLE`.
- **Fix:** The cutover [rebuilds such indexes, and verifies the later rows](../decisions/migration-stored-values.md). That replaces the refusal of index functions that catch errors.
- **Test:** `migration/applier_of_one_owner_stores_wrong_index_keys` and `migration/applier_stores_wrong_values_during_cutover`.
