# A later key lets a subscription delete another row

- **Found by:** an independent model tester (latest commits).
- **Symptom:** The key of a table of PostgreSQL 15 had a generated column. The source deleted a row that the subscriber lacked. In later transactions it dropped the expression, rebuilt the key, and added a unique index on the sent column. The subscriber deleted another row without an error.
- **Cause:** `FetchUnsentKey` ignores `has_changed_wider_key` if `has_marked_key`, although that key follows the change.
- **Fix:** The condition no longer excepts such a key; one that precedes the change has already returned.
- **Cost:** A subscriber without a unique key among the sent columns also stops with 55000 if the source has recently changed a column of a wider key, and has added one on the sent columns.
- **Test:** `subscriptions/later_key_after_reindex_changes_other_row`.
