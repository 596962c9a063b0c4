# The applier stores wrong index keys also with one owner (open)

- **Found by:** an independent model tester (latest commits).
- **Symptom:** An index's function read a view that filters by `current_user`. Each step of a migration to PostgreSQL 15 succeeded. A lookup then missed rows, and the unique index accepted a duplicate.
- **Cause:** The applier is a member of the owner, but has another name. No step refuses or rebuilds the index. PostgreSQL itself does not support such a function as `IMMUTABLE`.
- **Fix:** None yet. Proposed: Rebuild the indexes on users' functions before the cutover, or remove "with several table owners" from the known issue and add such views.
- **Test:** `migration/applier_of_one_owner_stores_wrong_index_keys`.
